# A first store that started empty halved a transaction

- **Found by:** An outside test of the core, run by a model.
- **Showed as:** The first store lost power between a commit and its answer, and came back without its volume. The router asked the empty database,
  told its client `40001`, and rolled the other half back. A commit in that store alone got `40001` too, although it was there once the volume was.
- **Cause:** The [roll](../roll.md) vouches for every store but the first, which gives a grant whatever it holds.
- **Fix:** The first store is believed about a commit only if it has the other store's stamp: by a router in doubt, a coordinator, a barrier, and
  whoever drops decisions. A receipt is looked for only in the log of the PostgreSQL system that it was sent to.
- **Test:** `test/finds/stores/first-store-that-starts-empty-halves-a-transaction.py`
- **Cost:** One query when a lease's connection opens.
