# A tsquery default doubled the rows of a table with no key (N9)

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** After a flip, updated rows were there twice and deleted ones were back.
- **Cause:** Outbox entries from before a new column get its fill, which was printed otherwise than the column's values. So they matched no row. The relay did not notice, and the flip did not wait for the table's check.
- **Fix:** Such a column has the table read again. A change that finds no row is a pressing doubt. So is [any change of layout that could alter rows](../proofs.md#grades-of-doubt), which turned up another: `DEFAULT 'now'` is a constant that differs between the stores.
- **Test:** `test/finds/moves/keyless-rows-doubled-by-tsquery-default.py`, `TestAChangeThatFindsNoRowCastsDoubt` and `TestAFlipWaitsForALayoutThatCouldChangeRows`.
- **Cost:** A flip just after such a migration waits for one comparison of the table.
