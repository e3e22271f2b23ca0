# REINDEX SCHEMA and VACUUM FULL left an index valid in some stores only

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A backup lacked a unique index that the owner enforced, and `reverse` was refused for drift.
- **Cause:** Whatever gives a table new files makes a failed index valid. These statements run only in owners, and `TRUNCATE` too. The relay's own `TRUNCATE` did the
  same in the follower alone.
- **Fix:** After such a statement, and before a difference of schemas is held against a move or by `reconcile`, each store's index is made as valid as the owner's.
  The relay leaves a failed index failed.
- **Test:** `test/finds/tools/reindex-schema-leaves-stores-apart.py`.
- **Cost:** One query before each such statement.
- **What is left:** After a `TRUNCATE`, or a `CLUSTER` in a transaction, the catalog shows such an index as invalid until a coordinator's next look, which comes every 2 s (N28). `test/finds/moves/failed-index-follows-its-owner-after-truncate.py` shows that it takes no command.
- **What failed:** The first fix built the follower's index once, at once. A CI run caught it with the follower still behind, so the build failed on old rows and the catalog
  stayed wrong for up to a minute. It now tries for 5 s, and the script holds the mover back to show that. The script also waits until no snapshot
  keeps the owner's dead rows, on which PostgreSQL's own `VACUUM FULL` would fail.
