# Another store's rot lets the last point expire

- **Found by:** An outside test of the operator's tools, run by a model.
- **Showed as:** One store's expiry refused, since `verify` had found a rotten segment. The other store's then removed the backup of the last point that could be restored.
- **Cause:** An expiry verifies only its own stanza, and takes the other stores' part of the point by names and sizes.
- **Fix:** open.
- **Test:** `test/finds/operator/another-stores-rot-lets-the-last-point-expire.py`.
