# Batch adds days in the wrong time zone

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A time was stored one hour off, or five.
- **Cause:** The types of columns and inputs were judged, and not those of what lies between them.
- **Fix:** [A store resolves each statement](../resolved.md), and only listed objects are deferred. What a batch evaluates must be immutable throughout.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/batch-adds-days-in-the-wrong-time-zone.py`.
