# A timeout is ignored behind another's long statement

- **Found by:** An outside test of d156896f.
- **Showed as:** An insert of one text of 300 kB waited for seconds, past its `statement_timeout`.
- **Cause:** Every text of 256 KiB took one mutex, however few tokens it had, and before its timer began.
- **Fix:** A statement waits only for those of its own size, and a cancel or the timeout ends that wait. See [memory](../memory.md).
- **Cost:** A long text's tokens are counted once more.
- **Test:** `test/finds/limits/timeout-is-ignored-behind-anothers-long-statement.py`
