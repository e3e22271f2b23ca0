# A full-text search fetches whole tables

- **Found by:** An outside test of d156896f.
- **Showed as:** A shop's search took over 2 s, or got `54000`.
- **Cause:** A join judges a call by all overloads of its name, and `to_tsvector(text)` is only `STABLE`.
- **Fix:** Open.
- **Test:** `test/finds/user/full-text-search-fetches-whole-tables.py`, which is expected to fail
