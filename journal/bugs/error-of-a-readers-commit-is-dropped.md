# The error of a reader's commit was dropped

- **Found by:** A reading of the code, and an outside test of the core, both by models.
- **Showed as:** `COMMIT` succeeded, and wrote another store, where PostgreSQL fails it for a cursor `WITH HOLD`. The cursor was declared by a
  domain's check, or after the store's clock had been set back.
- **Cause:** A store was asked for such cursors only if a plan had shown one, and it told new ones by the wall clock. A reader's own error was only
  logged.
- **Fix:** Every reader is asked, and the clock only rules out the older cursors of a pinned connection on which none was declared. A reader then has
  no write, so no deferred check; its locks that matter give it a vote, and so does `SERIALIZABLE`. That leaves a `NOTIFY` that no plan shows, with a
  full queue. Such an error now fails the commit if nothing was written, and is a warning otherwise.
- **Test:** `test/finds/clients/commit-succeeds-although-held-cursor-failed.py`, `test/finds/drivers/held-cursor-fails-unseen-when-clock-steps-back.py`. Nothing tests
  the full queue.
- **Cost:** A look at `pg_cursors`, in a query that was already sent.
