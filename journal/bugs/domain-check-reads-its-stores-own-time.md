# Domain check reads its stores own time

- **Found by:** An outside test of SQL, run by a model.
- **How it showed:** A domain's check rejected `now()`, and accepted the future.
- **Cause:** The router's catalog had no clock for a domain's checks or a cast's function, and stores replaced no keyword in such a check.
- **Fix:** The catalog lists each type and table that holds such a domain, at any depth. A statement that writes the table, or a cast or function that names the type, reads the time. Stores replace the keywords there.
- **Test:** `sql/domain-check-reads-its-stores-own-time.py`, and `sql/keywords-in-every-place-keep-their-meaning.py` for its kind.
- **Cost:** A function that only reads such a table is also told the time. A parameter that only its client declares as such a domain is still missed.
