# Move fails if a primary is lost in its check

- **Found by:** An outside test of the core, run by a model, once.
- **How it showed:** `cleave move` exited with "context canceled" or "unexpected EOF".
- **Cause:** The check had no second try.
- **Fix:** It begins again when it loses a connection.
- **Test:** `moves/move-fails-if-a-primary-is-lost-in-its-check.py`
- **Cost:** None.
