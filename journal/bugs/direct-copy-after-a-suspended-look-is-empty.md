# COPY TO in the old store passed after a suspended look, or a later grant

- **Found by:** Reading [the fix for a look at a placeholder](direct-copy-after-a-look-at-the-placeholder-is-empty.md).
- **How it showed:** A direct `COPY TO` gave no rows or stale ones straight after a suspended portal had described the table, or once a role that had looked without `SELECT` was granted
  one that has it. Version 18's `pg_get_sequence_data`, and so `pg_dump`, showed a moved sequence at the end of its range.
- **Cause:** The backend still had the table open, so its access method was not asked again. The function takes no body.
- **Fix:** A tripwire fails the first, no role is spared any longer, and a helper has the function's name: see [the decision](../direct-reads.md).
- **Test:** `test/finds/moves/direct-copy-after-a-suspended-look-is-empty.py`.
