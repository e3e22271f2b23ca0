# LIKE of a table in mid-copy has no indexes

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** `CREATE TABLE copy (LIKE t INCLUDING ALL)` made no index and no key in the store that `t` was being copied to. Every flip and move to that store was then refused.
- **Cause:** `VACUUM` clears `relhasindex` if no index is ready, and a copy suspends them all. Autovacuum could always do that, and the mover's own `VACUUM` made it certain.
- **Fix:** An event trigger sets the flag again before a command that has `INCLUDING` and the table's name, and keeps `VACUUM` off the table until the commit. The mover sets it before it builds.
- **Cost:** Such a command cancels the mover's `VACUUM`.
- **Test:** `test/finds/moves/like-of-a-table-in-mid-copy-has-no-indexes.py`.
