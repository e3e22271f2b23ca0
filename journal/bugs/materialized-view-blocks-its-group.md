# A materialized view blocked its group's move

- **Found by:** A trial with listmonk, all three of whose groups were blocked.
- **Cause:** Such a view could be neither copied nor refreshed from another store.
- **Fix:** [Both can](../materialized-views.md).
- **Test:** `test/finds/moves/materialized-view-blocks-its-group.py`.
