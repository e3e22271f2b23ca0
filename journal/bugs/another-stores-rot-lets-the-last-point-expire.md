# Another store's rot let the last point expire

- **Found by:** A tester of the latest fixes, a model.
- **Showed as:** One store's expiry refused for a rotten file, and another's then removed the last point that restored.
- **Cause:** [An expiry](../expiry.md) read only its own stanza.
- **Fix:** It reads that of each store in the point, and `status` says whose damage holds it up.
- **Cost:** With n stores, each stanza is read n times for each round of full backups.
- **Test:** `operator/another-stores-rot-lets-the-last-point-expire.py`.
