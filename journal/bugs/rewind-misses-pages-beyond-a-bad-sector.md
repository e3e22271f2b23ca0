# A rewind misses the pages that were changed beyond a bad sector

- **Found by:** An outside test of the core.
- **Showed as:** An old primary kept a page with an uncommitted `DELETE`. The next primary gave that id to a commit, and after a switchover the rows were gone.
- **Cause:** `pg_rewind` restores the pages that the log names, and the log ended at the bad record.
- **Fix:** A node whose log resumes after a gap is cloned, if it was a primary, has forked, or has replayed further. Cloning every such node, as we first did, kept a store down after a loss of power.
- **Cost:** So is a primary whose unflushed pages reached the disk out of order in a loss of power. A node with a gap can still win an election of all nodes, if no other has a longer log.
- **Test:** `test/finds/core/rewind-misses-pages-beyond-a-bad-sector.py`
