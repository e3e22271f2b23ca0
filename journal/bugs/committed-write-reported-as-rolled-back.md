# A committed write was reported as rolled back

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** `57P02` came between a write's CommandComplete and its ReadyForQuery.
- **Cause:** The Sync looked for lost pinned connections first.
- **Fix:** After a commit, Sync, Flush and Close are answered, and the session ends at its next message.
- **Test:** `test/finds/clients/committed-write-reported-as-rolled-back.py`
- **Cost:** None.
