# A cancel was lost in a deferred check

- **Found by:** An outside test of the fixes, run by a model.
- **Showed as:** A lone write went on waiting for a deferred unique key, and committed.
- **Cause:** [The commit](../commit-step.md) was out of reach of every cancel.
- **Fix:** A cancel reaches a commit in one store while its backend waits for a lock or sleeps. One in a deferred trigger that only computes, or in a
  commit across stores, still comes too late.
- **Test:** `test/finds/core/cancel-of-lone-write-in-deferred-check-is-lost.py`
- **Cost:** None.
