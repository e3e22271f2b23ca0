# Deferred insert locks no parent or key

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A job locked the parent, or took and left the key, between a checkout's insert and its commit. An update was lost.
- **Cause:** A transaction could read while its insert was pending, and nothing stood in for the insert's locks.
- **Fix:** A transaction now defers only while it is blind: any statement that uses a table first runs all that is pending. See [the
  design](../blind-deferral.md).
- **Test:** `test/finds/hot/deferred-insert-locks-no-parent-or-key.py`.
- **Cost:** A checkout that reads or really writes a table after its update now holds the row.
