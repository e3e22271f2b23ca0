# A held cursor's error was dropped at COMMIT

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** `COMMIT` succeeded, and applied writes, although the query of a cursor `WITH HOLD` failed in it.
- **Cause:** The cursor's store had no vote.
- **Fix:** A store with a new held cursor votes, and decides.
- **Test:** `test/finds/clients/commit-succeeds-although-held-cursor-failed.py`
- **Cost:** A transaction that writes, and has such a cursor in one store and `NOTIFY` or a temporary table in another, now gets `0A000`.
