# An update was answered after a sell-out

- **Found by:** A reading of the design, by a model. It is a part of N70.
- **How it showed:** An update that was sent after a direct client's sell-out was told `UPDATE 1`.
- **Cause:** [Allotments](../allotments.md) answered it from a rehearsal of up to 250 ms before.
- **Fix:** Each update is rehearsed.
- **Cost:** A round trip for two in three updates of a rush.
- **Test:** `test/finds/hot/rush-is-told-of-a-sell-out.py`.
