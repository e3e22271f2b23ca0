# TRUNCATE passed a transaction that had read on a standby

- **Found by:** an outside test that kept a record, run by a model.
- **Showed as:** its second count differed.
- **Cause:** the read kept no lock.
- **Fix:** only a read that is a whole transaction goes to a standby.
- **Test:** `test/finds/record/truncate-passes-a-transaction-that-read-on-a-standby.py`.
