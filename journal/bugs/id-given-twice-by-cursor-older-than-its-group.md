# A cursor that was older than its group gave ids twice

- **Found by:** An outside test, run by a model.
- **How it showed:** It drew through the flip, until the old sequence was used up.
- **Cause:** It had entered no group, and the flip waited only for those who had.
- **Fix:** [The old owner is asked](../departures.md). A hand-over also backs off while a sequence still moves.
- **Test:** `test/finds/core/id-given-twice-by-cursor-older-than-its-group.py` and `work-that-outlasts-a-hand-over.py`.
- **Cost:** Two more reads of the sequences in the stall.
