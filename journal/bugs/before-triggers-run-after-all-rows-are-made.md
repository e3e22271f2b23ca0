# A BEFORE trigger across stores runs only once all rows are made

- **Found by:** Comparing inserts of several rows with one PostgreSQL.
- **Showed as:** Three bills with the same number, from a default of `max(number) + 1`. Each trigger got the last row's `currval`, and its foreign keys missed the earlier rows. An update's notices came twice.
- **Cause:** The statement makes all its rows, the router fires all their triggers, and only then is one stored. Only a trigger that names its own table was refused.
- **Fix:** A write of several rows is refused if its own functions write or read that table, if it shares a sequence or `lastval` with a trigger, or if a trigger's key looks at its rows. One row keeps PostgreSQL's order. That last test goes by the columns that an update names, and misses a key that only a `BEFORE` trigger could change: counting those would refuse every table with a time stamp.
- **Test:** `test/finds/sql/before-triggers-run-after-all-rows-are-made.py`
