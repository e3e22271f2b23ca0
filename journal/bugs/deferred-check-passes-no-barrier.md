# A deferred check passed no barrier

- **Found by:** An outside test of commits and the barrier, run by a model.
- **Showed as:** `23503` at `COMMIT` for a parent whose transaction the client had seen.
- **Cause:** A commit passed the barrier only for what it wrote.
- **Fix:** A participant notes what its deferred keys and triggers may read. `COMMIT` and `SET CONSTRAINTS` pass a new barrier if any of that is
  crossed.
- **Test:** `test/finds/record/deferred-check-passes-no-barrier.py`
- **Cost:** A barrier for such commits.
