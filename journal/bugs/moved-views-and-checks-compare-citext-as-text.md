# Moved definitions compared `citext` as `text`

- **Found by** an outside test of SQL, run by a model.
- **How it showed.** After a flip a policy showed a hidden row, and a generated column stored the opposite value.
- **Cause.** `USING`, `IS DISTINCT FROM`, `NULLIF` and a simple `CASE` cannot name their operator's schema, and `pg_dump` restores under an empty `search_path`.
- **Fix.** Each entry of a dump is restored with the schemas of the operators that it depends on, and seeding fails unless the result depends on the same ones. After an upgrade, stores that an earlier release seeded are compared. See [the dump's mends](../mends.md).
- **Test.** `test/finds/sql/moved-views-and-checks-compare-citext-as-text.py`, which fails at 4c74281.
- **Cost.** None.
