# Restored statistics went to the placeholder

- **Found by:** An outside test, run by a model.
- **How it showed:** On PostgreSQL 18, `pg_restore_relation_stats` and its kin returned true for a moved table, and changed only its placeholder. `brin_summarize_new_values` and `pg_prewarm` did the same if their argument was computed.
- **Cause:** Only the functions on a list were taken to their relation's owner, and only for a constant. Any other ran in the first store.
- **Fix:** Every built-in or C function of a `regclass` is taken for one that uses pages, unless it is known to read only the definition. It runs in the owner of a relation that it names.
  If that is computed, also in a function or dynamic SQL, or the statement uses a second store, it is refused once the database is split.
- **Not chosen:** A body that refuses a placeholder, as `setval` has. It would allow a computed name in the first store, but most of these functions are extensions', which `pg_upgrade` would carry with that body.
- **Test:** `test/finds/sql/restored-statistics-go-to-the-placeholder.py`.
