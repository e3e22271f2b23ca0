# A paused move went on working off its backlog

- **Found by:** An outside test of d156896f.
- **Showed as:** The follower lost every changed row, while `status` said that the move was paused.
- **Cause:** Every backlog was exempt from a pause.
- **Fix:** Only one that a drain or a verification waits for is.
- **Test:** `test/finds/moves/pause-does-not-stop-a-backlog.py`
