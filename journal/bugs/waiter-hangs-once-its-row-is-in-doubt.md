# A waiter hung once its row was in doubt

- **Found by:** An outside test of the fix for updates that hung on a row in doubt.
- **Showed as:** A store went down with a commit in doubt. In a healthy store, an update that was already in line for that commit's row got no answer until the outage ended. Nor did an insert of the same key, as a client sends after `08007`.
- **Cause:** Only a barrier notices that a decider is down. The update had passed its own, and an insert passes none before it runs.
- **Fix:** Open.
- **Test:** `test/finds/core/waiter-hangs-once-its-row-is-in-doubt.py`
