# A router that started in an outage took the database for unsplit

- **Found by** an outside test of the core, run by a model.
- **How it showed.** It confirmed an index, a `setval` and a `REVOKE` that reached only the first store.
- **Cause.** A store that the router had never heard from counted as not seeded.
- **Fix.** The first store's roll decides until the store answers. While any group has no known owner, such a store counts as an owner too.
- **Test.** `test/finds/core/router-started-in-outage-takes-database-for-unsplit.py`.
- **Cost.** None.
