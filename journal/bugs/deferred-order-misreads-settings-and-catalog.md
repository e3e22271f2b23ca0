# A deferred order misread a setting or the catalog, or could not store an empty tsquery

- **Found by:** Leads of outside tests, run by a model.
- **How it showed:** `current_setting` gave a local value for a null second argument, and ignored a cast that shortened the name. `to_regclass` missed a table that an earlier holder of the row had made.
  An empty `tsquery` got `40001` at its commit.
- **Cause:** The rehearsal imitated those calls. A query with no table counted as reading nothing. An empty `tsquery` does not survive its binary form.
- **Fix:** All of them run at once. A look at the catalog is known by the names of its functions and types, so that list may lack some.
- **What held:** A partition key with its own collation, and a trigger after `ALTER DATABASE ... SET DateStyle`. `TRUNCATE ... RESTART IDENTITY` and `ALTER SEQUENCE` fail an open order, as the contract allows.
- **Test:** `test/finds/hot/deferred-order-misreads-settings-and-catalog.py`.
