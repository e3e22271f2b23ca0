# Open transactions lost track of a table that changed groups

- **Found by:** An outside test of the core, run by a model.
- **Showed as:** A `DELETE` by `ctid` removed another row, and a cursor's function read the old copy, once their table had joined a group and flipped.
  A mere `group create` gave a `REPEATABLE READ` transaction `40001`.
- **Cause:** The router remembered what a transaction had used by the group that the table had at the time.
- **Fix:** It remembers the table and its store, and looks a table up in each view's own catalog. A flip of the new group does not wait, so the
  transaction gets `40001`.
- **Test:** `test/finds/moves/guards-lose-a-table-that-changes-groups.py`
- **Cost:** None.
