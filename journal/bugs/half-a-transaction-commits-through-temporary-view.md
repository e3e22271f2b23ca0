# Half of a transaction committed behind a temporary view

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** A function behind a temporary view or `query_to_xml` wrote the first store. That commit failed, the error was dropped, and the other
  store committed.
- **Cause:** Only the analyzer said who votes.
- **Fix:** Each store that seems only to have been read is asked whether it has a transaction id. See [the commit as a step](../commit-step.md).
- **Test:** `test/finds/clients/half-a-transaction-commits-through-temporary-view.py`
- **Cost:** A round trip for readers at `COMMIT`.
