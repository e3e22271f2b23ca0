# A cursor read the old owner of a table that was grouped later

- **Found by:** An outside test of the core, run by a model.
- **Showed as:** A cursor's function missed its own transaction's write.
- **Cause:** [That of its siblings](guards-lose-a-table-that-changes-groups.md): the router knew a table by the group that it had at first.
- **Fix:** The table is looked up in the latest catalog, and the fetch gets `40001`.
- **Test:** `test/finds/moves/guards-lose-a-table-that-changes-groups.py`
- **Cost:** None.
