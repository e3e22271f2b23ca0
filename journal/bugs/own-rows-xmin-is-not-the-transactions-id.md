# A row's xmin never matched its transaction's id

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** In a moved table, a trigger that tells its own rows by `xmin` kept false history, and a sweep of all other rows deleted every row.
- **Cause:** The transaction's id is the first store's in every store, and `xmin` is the owner's.
- **Fix:** A statement that uses both, in its text, functions or views, is refused outside the first store, and `cleave check` blocks the move.
- **Test:** `test/finds/sql/own-rows-xmin-is-not-the-transactions-id.py`.
- **Cost:** The two are refused together even if they are never compared.
