# A failed insert or rolled-back DDL ended a pinned session

- **Found by:** An outside test of clients, run by a model.
- **How it showed:** `57P02`, "another session had set" a setting that nobody had set.
- **Cause:** Every name that such a statement might have defined was noted on its connection, and later taken for a stranger's.
- **Fix:** The store is asked which of them are defined. On a pinned connection those are the session's own.
- **Test:** `sql/failed-insert-ends-a-pinned-session.py` and `rolled-back-ddl-ends-a-pinned-session.py`.
- **Cost:** A round trip after such a rollback.
