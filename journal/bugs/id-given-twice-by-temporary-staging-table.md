# A temporary staging table gave ids twice

- **Found by:** An outside test, run by a model.
- **How it showed:** A table made `LIKE orders` was filled during a flip, and the new owner gave its ids again.
- **Cause:** Its default's draw was confirmed only after an `INSERT` at `READ COMMITTED`.
- **Fix:** [The old owner is asked](../departures.md). Behind the fence, `nextval` refuses routers too.
- **Again, on saturated cores:** Retiring the old copy lifted that refusal a few milliseconds before it used the sequences up, and a block that commits drew five ids in between.
  The refusal now lasts until the retirement has committed.
- **Test:** `test/finds/core/id-given-twice-by-temporary-staging-table.py`.
- **Cost:** A statement on temporary relations takes one more query during a move, where it took two.
