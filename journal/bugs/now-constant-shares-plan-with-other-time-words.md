# `'now'` took its store's time after a statement with `'today 10:00'`

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** Two stores had different times in one transaction. Also, `'10:00 today'` got `22007`.
- **Cause:** The two constants shared a plan, which noted only a bare word. And PostgreSQL reads no ISO date after a time of day.
- **Fix:** A cast's constant with such a word is part of the plan's key. A day is written with its month's name.
- **Test:** `test/finds/sql/text-parameter-has-its-words-replaced.py`.
- **Cost:** None.
