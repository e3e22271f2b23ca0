# `moddatetime` differed after a move

- **Found by:** An outside test of clients, run by a model.
- **How it showed:** It rounded to its column's precision, and skipped a missing column in silence.
- **Cause:** Its stand-in outside the first store was one call of `jsonb_populate_record`.
- **Fix:** The stand-in makes the extension's checks, and builds the row by a list of columns where there is a precision. An upgrade replaces the old one; no test covers that.
- **Test:** `sql/moddatetime-differs-after-a-move.py`.
- **Cost:** A look at `pg_attribute` for each row, and dynamic SQL where there is a precision. Not timed.
