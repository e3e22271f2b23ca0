# An operator's backup with a bad page expired the sound one

- **Found by:** An outside test, by a model.
- **Showed as:** Later points restored the damaged page.
- **Cause:** Only the primary's own backups were looked at before an expiry.
- **Fix:** [One way to expire](../expiry.md), after the same look.
- **Test:** `operator/operators-backup-with-a-bad-page-expires-the-sound-one.py`.
