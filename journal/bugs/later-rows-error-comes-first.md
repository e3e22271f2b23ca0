# A later row's error came first

- **Found by:** Inserting two rows that fail in different ways.
- **Showed as:** A `BEFORE` trigger's error for the second row, where PostgreSQL gives the first one's `23505`. A third row's violation, where `RETURNING INTO` stops at the second. Nothing was applied either way, but a handler could tell.
  Reading found more of the kind: a later row's foreign key ahead of an earlier row's `AFTER` trigger, and a loop's query ahead of its body.
- **Cause:** Code that spans stores takes each step for all of a statement's rows.
- **Fix:** An error stands only once the steps that PostgreSQL takes ahead of it have been taken. [How](../routines.md#the-first-error).
- **Test:** `test/finds/sql/later-rows-error-comes-first.py`, and `playFailingRows` in `test/routines`.
