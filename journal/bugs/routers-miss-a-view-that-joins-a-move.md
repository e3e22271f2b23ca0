# Routers missed a materialized view that joined a move

- **Found by:** Splitting listmonk's schema, and running Lemmy's migrations in a move.
- **How it showed:** After the flip, the view gave `0A000` and its `REFRESH` `40001`, until the next DDL. And a transaction that refreshed a moved view
  `CONCURRENTLY` and wrote another store got `cannot PREPARE` at `COMMIT`.
- **Cause:** The view's joining raised no version of the catalog, which a foreign key's stand-in usually did for it. A concurrent refresh uses temporary tables, which the choice of the decider did not know.
- **Fix:** Joining and leaving raise the version, and such a refresh makes its store the decider.
- **Test:** `test/finds/moves/routers-miss-a-view-that-joins-a-move.py`. Outside tests, run by models, found both too: `moves/materialized-view-is-unreadable-after-its-flip.py` and `user/refresh-beside-a-write-elsewhere-cannot-commit.py`.
