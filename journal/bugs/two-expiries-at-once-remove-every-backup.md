# Two expiries at once removed every backup

- **Found by:** A tester of the latest fixes, a model.
- **Showed as:** `expire --set` of the newer backup beside an ordinary expiry left none, and both ended well.
- **Cause:** Each counted on the backup that the other took. [Reading every byte first](../expiry.md) had widened that window from milliseconds.
- **Fix:** No expiry takes the backup from which the newest point would be restored.
- **Cost:** The newest sound backup can be removed only once there is a later one.
- **Test:** `operator/two-expiries-at-once-remove-every-backup.py`.
