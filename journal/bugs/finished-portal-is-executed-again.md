# A finished portal could not be executed again

- **Found by:** A review.
- **Showed as:** A further `Execute` of a write with `RETURNING`, a `SHOW` or an `EXPLAIN` got `55000`. PostgreSQL returns no rows.
- **Cause:** The router allowed that only for a `SELECT`.
- **Fix:** It goes by whether the statement's description has rows.
- **Left:** A write that was deferred, or sent in another's pipeline, still gets `55000`.
- **Test:** `test/finds/sql/finished-portal-is-executed-again.py`
