# A batch overwrote a second row after its table's key was dropped

- **Found by:** A model's test of its own fix for [DDL with event triggers off](ddl-with-event-triggers-off-is-not-seen.md).
- **How it showed:** The rows' counts no longer added up to the orders, and the coordinators and the router panicked.
- **Cause:** A table's digest left out its unique keys, so a batch went on finding one row by a key that now had two.
- **Fix:** The digest has the primary key, or else all plain unique keys. A table whose store lacks that key is not deferred.
- **Test:** `test/finds/hot/batch-overwrites-a-row-after-its-key-is-dropped.py`.
- **Cost:** On a table with no primary key, a new unique index can fail the orders that are open with `40001`.
