# Null for a partition is answered as inserted

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** `INSERT 0 1` and then `40001`, where PostgreSQL gives `23502`.
- **Cause:** Before PostgreSQL 18, a partition's own `NOT NULL` is not in `pg_constraint`.
- **Fix:** A partition may have nothing of its own: no constraint, `NOT NULL`, index or generated column.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/null-for-a-partition-is-answered-as-inserted.py`.
