# A write outlived its session's advisory lock

- **Found by:** The project's own records.
- **Showed as:** The lock's holder was ended between the prepare and the decision. A waiter got the lock, and missed the write.
- **Cause:** Only the first lock of a connection waited for prepared guards, and before it was taken.
- **Fix:** Every statement with an advisory lock also waits for them afterwards.
- **Test:** `test/finds/core/commit-keeps-its-safeguards.py`
- **Cost:** A small query for each.
