# Dynamic SQL read the old copy after a flip

- **Found by:** An outside test of the core, run by a model.
- **Showed as:** A transaction missed its own write, in a function that dynamic SQL called.
- **Cause:** It had the table's lock and so kept its plans, which meet no read guard. The count of uses around such a statement left out scans of
  indexes.
- **Fix:** Those count too, while any group of the store is moving or reversible, and a use of a copy that has been handed over is refused.
- **Test:** `test/finds/moves/guards-lose-a-table-that-changes-groups.py`
- **Cost:** Two more scans of `pg_index` for each statement with dynamic SQL, during a move.
