# A rotten segment let the last point expire

- **Found by:** A review of the manual, by a model.
- **Showed as:** The new backup could not be restored, and the old one was gone.
- **Cause:** Nothing read the log.
- **Fix:** [One way to expire](../expiry.md) reads it first.
- **Test:** `operator/rotten-segment-lets-the-last-point-expire.py`.
