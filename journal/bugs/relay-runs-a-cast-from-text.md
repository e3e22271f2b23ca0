# The relay ran the application's cast from text

- **Found by:** A comparison of joins with one PostgreSQL, by a model.
- **How it showed:** A table with such an enum failed its move, with rows that differed. Later changes would have been altered unseen.
- **Cause:** Rows and keys that travel as text were read by a cast.
- **Fix:** A type that is not built in is read by its input function.
- **Test:** `TestACastFromTextChangesNoValue`.
- **Cost:** A PL/pgSQL call for each such value.
