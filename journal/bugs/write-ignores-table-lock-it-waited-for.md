# A write ignored the table lock that it had waited for

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** An invoice was paid twice under `LOCK ... IN SHARE ROW EXCLUSIVE MODE`.
- **Cause.** The rows were fetched before the final statement took its lock.
- **Fix.** A statement that spans stores takes its table locks in every store before its cut (`cleave.hold_tables`), and compares the store's schema version with its plan's. If that is newer it starts over.
- **Test.** `test/finds/sql/write-ignores-table-lock-it-waited-for.py`.
- **Cost.** One more round trip for a statement that takes a cut.
