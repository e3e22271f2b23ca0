# Locks outlived a commit that was seen

- **Found by:** An outside test of commits and the barrier, run by a model.
- **Showed as:** `NOWAIT`, `SKIP LOCKED` and `pg_try_advisory_xact_lock` met the locks of a committed transaction.
- **Cause:** A participant that wrote no table left no mark.
- **Fix:** It marks a name that no table has, and a statement that tries a lock passes the whole store's barrier. Marking the locked tables would have
  taxed their plain readers.
- **Test:** `test/finds/record/locks-outlive-a-commit-that-was-seen.py`
- **Cost:** A barrier for those statements.
