# A full-text search fetches whole tables

- **Found by:** An outside test of d156896f.
- **Showed as:** A shop's search took over 2 s, or got `54000`.
- **Cause:** A join judges a call by all overloads of its name, and `to_tsvector(text)` is only `STABLE`.
- **Fix:** Every `STABLE` function of PostgreSQL 15 was read through. Those that depend only on their arguments and the session's settings now narrow a fetch, and those that make JSON do unless one of the application's casts to it might not.
- **Cost:** None.
- **Test:** `test/finds/user/full-text-search-fetches-whole-tables.py`
