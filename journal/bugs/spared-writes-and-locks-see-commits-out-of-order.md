# Statements that were spared the check saw commits out of order

- **Found by:** An outside test of d156896f.
- **Showed as:** Five forms found one cross-store commit without an earlier one.
- **Cause and fix:**

  | Form | Why it passed | Now |
  | --- | --- | --- |
  | A list of keys `FOR KEY SHARE` | That waits for no update, so its rows are its snapshot's. | Its snapshot is checked. |
  | One key, with a `STABLE` function that scans the same table | Only other tables counted. | No statement is spared if a function reads under its snapshot. |
  | A `SELECT` that hands its result to a function which writes | Its snapshot is taken at `Bind`, ahead of a write's check. | It is bound as a query is, in a block too. |
  | A write that calls `txid_current()`, or takes an advisory lock | It could not start over, and so had no check. | It begins on a cut. |

- **Cost:** A lone write that scans a crossed table and cannot start over takes a cut each time, as one that draws ids already did.
- **Test:** `test/finds/core/spared-writes-and-locks-see-commits-out-of-order.py`
