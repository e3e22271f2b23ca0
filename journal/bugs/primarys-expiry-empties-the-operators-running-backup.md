# A primary's expiry emptied an operator's running backup

- **Found by:** An outside test, by a model.
- **Showed as:** That backup ended well, and expired the last whole one.
- **Cause:** The dry run had another lock, and named the unfinished folder.
- **Fix:** [One way to expire](../expiry.md) spares one that began after all the listed ones, and the command fails unless its backup is whole.
- **Test:** `operator/primarys-expiry-empties-the-operators-running-backup.py`.
