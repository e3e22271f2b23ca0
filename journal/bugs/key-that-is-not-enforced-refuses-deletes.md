# A key that is not enforced refused deletes

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** On PostgreSQL 18, a parent's `DELETE` got `0A000` after a move if such a key said `ON DELETE CASCADE`.
- **Cause:** The router's catalog listed the key, and the stores made no stand-in for it.
- **Fix:** The catalog leaves it out too.
- **Test:** `test/finds/sql/key-that-is-not-enforced-refuses-deletes.py`.
- **Cost:** None.
