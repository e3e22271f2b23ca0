# `COMMIT` got a statement timeout

- **Found by** an outside test of clients, run by a model.
- **How it showed.** A deferred key's check waited for a migration, and got `57014`.
- **Cause.** PostgreSQL does not time a commit, but between stores its checks are statements.
- **Fix.** The limit is lifted for those, and for triggers that are fired ahead of the commit.
- **Test.** `test/finds/sql/commit-gets-a-statement-timeout.py`.
- **Cost.** None.
