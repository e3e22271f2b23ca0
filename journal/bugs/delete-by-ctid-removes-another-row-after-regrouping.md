# A delete by `ctid` removed another row after a regrouping

- **Found by:** An outside test of the core, run by a model.
- **Showed as:** `DELETE ... WHERE ctid = ...` removed the next row, and committed.
- **Cause:** [That of its siblings](guards-lose-a-table-that-changes-groups.md): the router knew a table by the group that it had at first.
- **Fix:** A transaction remembers each table's store, and gets `40001` if it has changed.
- **Test:** `test/finds/moves/guards-lose-a-table-that-changes-groups.py`
- **Cost:** None.
