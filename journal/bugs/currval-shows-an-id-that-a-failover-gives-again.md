# `currval` showed an id that a failover gave again

- **Found by:** an outside test, run by a model.
- **Showed as:** after a failover and a rollback, `currval` and `lastval` gave an id that another client then got.
- **Cause:** the router keeps those values before their draws are safe, and forgot that when the transaction or its connection ended.
- **Fix:** each value has its primary and time until it is committed. One that its transaction has left behind is shown only once that primary has made a later replicated write, and otherwise gives `40001`.
- **Cost:** none for a transaction that commits.
- **Test:** `test/finds/record/currval-shows-an-id-that-a-failover-gives-again.py`.
