# `status` passed with two primaries

- **Found by** an outside test with a recorded load, run by a model.
- **How it showed.** A rolling restart that trusted it left the store with no majority.
- **Cause.** Each node's word was taken for its vote.
- **Fix.** A node that is in an earlier term than another, or says that it is waiting for something, is a problem.
- **Test.** `test/finds/record/status-passes-with-two-primaries.py`, which fails at 4c74281.
- **Cost.** None.
