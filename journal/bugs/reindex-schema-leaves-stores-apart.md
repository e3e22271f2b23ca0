# REINDEX SCHEMA and VACUUM FULL left an index valid in some stores only

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A backup lacked a unique index that the owner enforced, and `reverse` was refused for drift.
- **Cause:** Whatever gives a table new files makes a failed index valid. These statements run only in owners, and `TRUNCATE` too. The relay's own `TRUNCATE` did the
  same in the follower alone.
- **Fix:** After such a statement, and before a difference of schemas is held against a move or by `reconcile`, each store's index is made as valid as the owner's.
  The relay leaves a failed index failed.
- **Test:** `test/finds/tools/reindex-schema-leaves-stores-apart.py`.
- **Cost:** One query before each such statement.
- **What is left:** After a `TRUNCATE`, or a `CLUSTER` in a transaction, the catalog shows such an index as invalid until the next move, flip or `reconcile`.
