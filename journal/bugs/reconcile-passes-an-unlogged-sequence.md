# reconcile passed a sequence that one store had unlogged

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** After a flip and a failover, invoice numbers were given twice.
- **Cause:** The comparison left out whether a sequence is logged.
- **Fix:** It has that.
- **Test:** `teams/reconcile-passes-an-unlogged-sequence.py`.
- **Cost:** None.
