# A failed expiry waits for the next backup

- **Found by** `operator/status-hides-a-failing-backup.py`, once, on saturated cores.
- **How it showed.** A backup had been replaced, and 90 s later it had not expired or `status` still warned. The script did not say which, so this cause is inferred.
- **Cause.** Expiry ran once after each backup. It now has several steps, any of which can time out.
- **Fix.** The next check repeats it, if the newest backup is whole.
- **Test.** That script now fails the first `expire`, and prints the warnings.
