# A deadlock lasts while no coordinator runs (K41) (open)

- **Found by** a reading of the project's own records, by a model.
- **How it shows.** Two transactions wait for each other across stores until one times out.
- **Cause.** Only coordinators look for such deadlocks.
- **Fix.** None was attempted.
- **Test.** `test/finds/core/deadlock-lasts-while-no-coordinator-runs.py`, which is expected to fail.
