# setval with a parameter was acknowledged early

- **Found by:** An outside test of stores, run by a model.
- **Showed as:** With `synchronous_commit = off`, `SELECT setval($1, $2)` was lost in a failover.
- **Cause:** The plan showed no sequence, so the commit was not made to wait.
- **Fix:** Only a plain read goes in one pipeline, and it fails if it gets a transaction id. See [the commit as a step](../commit-step.md).
- **Test:** `test/finds/stores/setval-by-parameter-acknowledged-early.py`
- **Cost:** A round trip.
