# Migrations in DO blocks were refused

- **Found by** a comparison of correct uses with the previous release, run by a model.
- **How it showed.** `0A000` for a second dynamic `CREATE INDEX IF NOT EXISTS` of a moved table, and for `EXECUTE 'GRANT SELECT ON pg_stats ...'`.
- **Cause.** Two [new refusals](../dynamic-reads.md). The skipped command's lock was taken for a `LOCK`, and any string that named statistics for a read of them.
- **Fix.** A `SHARE` lock is excused after `CREATE INDEX`. So is a string that is one `GRANT`, `REVOKE`, `COMMENT` or `DROP`, or that defines one view or function.
- **Test.** `test/finds/sql/dynamic-ddl-that-changes-nothing-is-refused.py`.
