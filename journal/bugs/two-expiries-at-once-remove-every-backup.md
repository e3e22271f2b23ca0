# Two expiries at once remove every backup

- **Found by:** An outside test of the operator's tools, run by a model.
- **Showed as:** `expire --set` of the newer of two backups ran beside an ordinary expiry. Both ended well, and no backup or restore point was left.
- **Cause:** `keeper.expire` holds no lock from its look to its removal, and each counted on the backup that the other took. `verify` lies between the two, so that can be hours.
- **Fix:** open.
- **Test:** `test/finds/operator/two-expiries-at-once-remove-every-backup.py`.
