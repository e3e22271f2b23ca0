# A read showed a commit that was then lost

- **Found by:** An outside test of commits and the barrier, run by a model.
- **Showed as:** An orphan after a failover, whose parent had been read while its writer timed out.
- **Cause:** That of [the write that timed out](timed-out-write-is-read-then-lost.md).
- **Fix:** The same.
- **Test:** `test/finds/record/read-shows-commit-that-is-then-lost.py`
- **Cost:** The same.
