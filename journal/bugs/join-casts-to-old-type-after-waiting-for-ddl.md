# A join cast to the old type after waiting for a migration

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** `EU-A17` came out as `EU-`, and was stored so.
- **Cause.** Nothing compared the catalog once the fetches had their locks.
- **Fix.** A statement that spans stores takes its table locks in every store before its cut (`cleave.hold_tables`), and compares the store's schema version with its plan's. If that is newer it starts over. A read without a cut does that in each of its pipelines.
- **Test.** `test/finds/sql/join-casts-to-old-type-after-waiting-for-ddl.py`.
- **Cost.** One small query in each pipeline of an optimistic read.
