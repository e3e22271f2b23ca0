# The token showed in a store's log after RESET ALL

- **Found by:** An outside test of access, run by a model.
- **Showed as:** `cleave.decide` was logged with its parameters.
- **Cause:** Parameters were hidden again only ahead of a later statement.
- **Fix:** They are hidden again before a commit, and after code that may have run `RESET`, in a transaction that has changed settings.
- **Test:** `test/finds/access/token-shows-in-server-log.py`
- **Cost:** None.
