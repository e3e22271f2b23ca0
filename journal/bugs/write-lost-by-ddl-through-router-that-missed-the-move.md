# Write lost by ddl through router that missed the move

- **Found by:** An outside test of the core, run by a model.
- **How it showed:** The router admitted `RENAME VALUE` in mid-move. The relay looked for a row under its old key, and the flip lost that write.
- **Cause:** A router rests on the stores that it does not use, and judged DDL by what it last heard from them.
- **Fix:** It wakes every store before a transaction's first DDL. And a table's layout now has its enums' labels, so a rename that comes any other way
  has the table read again.
- **Test:** `test/finds/core/write-lost-by-ddl-through-router-that-missed-the-move.py`.
- **Cost:** A new enum value has its tables compared before the next flip.
