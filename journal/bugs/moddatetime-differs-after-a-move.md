# `moddatetime` differed after a move

- **Found by:** An outside test of clients, run by a model.
- **How it showed:** It rounded to its column's precision, and skipped a missing column in silence.
- **Cause:** Its stand-in outside the first store was one call of `jsonb_populate_record`.
- **Fix:** The stand-in makes the extension's checks. An upgrade replaces the old one; no test covers that.
- **What failed:** It also stored the exact time, by `FROM unnest(ARRAY[ROW(now())]) exact (stamp timestamptz(0))`. Another outside test showed that the relay and a join's fetch round such a value, so a reversal changed committed rows. That part was undone.
- **Later:** [The rounding was fixed by a refusal](moddatetimes-stamp-is-rounded-on-its-way.md).
- **Test:** `sql/moddatetime-differs-after-a-move.py`.
- **Cost:** A look at `pg_attribute` for each row. Not timed.
