# A flip and a backup missed a definition that was changed with event triggers off

- **Found by:** A reading of the code, by a model.
- **How it showed:** A superuser replaced a view, or a function in standard SQL, in one store with `event_triggers = off`. A flip then brought the old one back, and a
  backup held the first store's.
- **Cause:** With no stray, both compare only an outline, which prints no expression.
- **Fix:** The event trigger notes each (sub)transaction whose DDL it sees. A definition whose rows in `pg_depend` were written by any other is printed and compared.
  Seeding, `cleave reconcile` and the upgrade to this format vouch for all that there are.
- **Two faults of the fix** were found by an outside test. `REINDEX CONCURRENTLY` rewrites one dependency of a foreign key, and one doubt had the whole schema printed,
  so a reversal waited for an unrelated lock. Now only what has no witnessed row is doubted, and only that is printed (`reversal-waits-for-unrelated-lock-after-reindex.py`).
  And a backup compared no index. It now compares each group's tables in full, unless an index is being built (`backup-misses-unseen-change-of-index.py`).
- **Not chosen:** To print everything for each flip would wait for the lock of any table under any view, so a long `REFRESH` would hold up a reversal. And two versions of
  PostgreSQL print some views differently, which would block flips that are sound. A digest of the stored tree differs between stores, by its OIDs.
- **Test:** `test/finds/tools/unseen-change-of-view-is-undone-by-flip.py`.
- **Cost:** A row of about 30 bytes for each DDL command, until the next `cleave reconcile`. Each comparison reads `pg_depend` once more.
