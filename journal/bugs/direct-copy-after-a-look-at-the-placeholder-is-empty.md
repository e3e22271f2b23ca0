# COPY TO in the old store was empty after a look at the placeholder

- **Found by:** The design of [the fix for a direct `COPY TO`](direct-copy-of-old-store-is-silently-empty.md).
- **How it showed:** One direct connection asked for a placeholder's size, described it, vacuumed it or ran DDL near it. Its later `COPY TO` gave no rows or stale ones.
  `pg_sequences` showed a moved sequence at the end of its range.
- **Cause:** A backend asks a table's access method once, and keeps the answer. No read guard sees the function behind `pg_sequences`.
- **Fix:** An admitted open makes the backend forget the table, and one that cannot is refused: see [the decision](../direct-reads.md). The function has a body that refuses a direct client.
- **Test:** `test/finds/moves/direct-copy-after-a-look-at-the-placeholder-is-empty.py`.
