# A standby read missed a commit that had been shown

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** a count fell, beside an asynchronous writer.
- **Cause:** the read waited for the primary's flushed log, and such a commit shows earlier.
- **Fix:** if any log is unflushed, the read has it flushed and waits for that.
- **Test:** `test/finds/clients/standby-read-misses-commit-that-was-shown.py`.
