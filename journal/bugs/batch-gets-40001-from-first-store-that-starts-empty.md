# A batched order got `40001` from a first store that had started empty

- **Found by:** An outside test of commits, run by a model.
- **How it showed:** The first store died while it committed a batch, and started without its volumes. The client got `40001`, and with the volumes back its order was there.
- **Cause:** A decider was tested only for knowing the prepared participants' stores, and this batch had none. An empty database aborts any id.
- **Fix:** A commit in doubt believes only the PostgreSQL system that it began with. Otherwise the client gets `08007`.
- **Test:** `test/finds/hot/batch-gets-40001-from-first-store-that-starts-empty.py`.
- **Cost:** None.
