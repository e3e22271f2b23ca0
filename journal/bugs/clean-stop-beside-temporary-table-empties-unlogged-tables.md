# A clean stop beside a temporary table emptied unlogged tables

- **Found by** an outside test, run by a model.
- **How it showed.** The standbys were stopped first, or all nodes at once. The primary's stop hung for 30 s and ended as a crash.
- **Cause.** A backend drops its temporary tables as it ends. That commit waits for the standbys, and an ending backend ignores signals.
- **Fix.** Once only such backends are left, the supervisor [asks the checkpointer itself](../unlogged.md#backends-that-wait-for-standbys). The stop takes 0.7 s.
- **Test.** `test/finds/core/clean-stop-beside-temporary-table-empties-unlogged-tables.py`, and `TestUnloggedRowsOutliveTheirPrimary`.
