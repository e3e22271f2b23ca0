# A primary's clean restart empties unlogged tables (open)

- **Found by:** an outside test of the operator's tools, run by a model, by reading.
- **How it showed:** After `SIGTERM` to the primary of three nodes and its return, the table was empty.
- **Cause:** A standby takes over, and has none of those rows.
- **Fix:** None. [A switchover is refused](switchover-empties-unlogged-tables.md), but a signal cannot be.
- **Test:** `test/finds/stores/primarys-restart-empties-unlogged-tables.py`, which is expected to fail.
- **Cost:** None.
- **What failed:** `ALTER TABLE ... SET LOGGED` on the primary before it stops was run by hand, as a node would. It kept the rows, but shut a table of 377 MB to readers and writers for 6.6 s (three cores, shared), changed the application's schema in one store, and so blocked flips until a reconcile. It was not built into the node. Any way to carry the rows takes time by their size while writers wait, and to wait for the old primary stops the whole store for as long as it stays away. Neither fits P5's 2 s.
