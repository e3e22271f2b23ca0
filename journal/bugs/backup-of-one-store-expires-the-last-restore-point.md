# One store's backup expired the last restore point

- **Found by:** An outside test, by a model.
- **Showed as:** With another store lost, nothing could be restored.
- **Cause:** Each store expired by its own backups.
- **Fix:** [One way to expire](../expiry.md): a later point must be whole in every store.
- **Cost:** Backups stay while no point can be taken.
- **Test:** `operator/backup-of-one-store-expires-the-last-restore-point.py`.
