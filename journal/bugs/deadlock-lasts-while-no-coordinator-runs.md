# A deadlock lasted while no coordinator ran (K41)

- **Found by:** A reading of the project's own records, by a model.
- **Showed as:** Two transactions waited for each other across stores until one timed out.
- **Cause:** Only coordinators looked for such deadlocks.
- **Fix:** A router that reaches no coordinator leaves its report in a table of the first store that is up, reads the others', and runs the same
  detector. It obeys only its own verdicts. A cycle between a router that reaches a coordinator and one that does not is still unseen.
- **Test:** `test/finds/core/deadlock-lasts-while-no-coordinator-runs.py`
- **Cost:** A table, `cleave.waits`, in format 4. Such a router keeps a lease on every store while one of its transactions waits.
