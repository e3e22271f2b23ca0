# COPY TO in the old store is empty after a look at the placeholder (open)

- **Found by:** The design of [the fix for a direct `COPY TO`](direct-copy-of-old-store-is-silently-empty.md).
- **How it shows:** One direct connection asks for a placeholder's size, describes it, vacuums it or runs DDL near it. Its later `COPY TO` gives no rows or stale ones.
- **Cause:** A backend asks a table's access method once, and keeps the answer.
- **Fix:** None. Refusing those statements too would break monitoring, `VACUUM` and the manual's own repair of stray DDL. See [the decision](../direct-reads.md).
- **Test:** `test/finds/moves/direct-copy-after-a-look-at-the-placeholder-is-empty.py`, which is expected to fail.
