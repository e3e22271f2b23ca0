# Batch ignores session time zone

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A valid order got `40001` on every try, and a time was stored as text in the server's zone.
- **Cause:** Checks were judged by the names of their functions, which leaves out casts and operators.
- **Fix:** `cleave.is_plain` goes by the functions that PostgreSQL has resolved. An update that could cast a time or a float to text, or to an array's
  element, runs at once.
- **Test:** `test/finds/hot/batch-ignores-session-time-zone.py`.
- **Cost:** A table with such a check is not batched.
