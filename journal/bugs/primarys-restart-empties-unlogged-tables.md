# A primary's clean restart emptied unlogged tables

- **Found by:** an outside test of the operator's tools, run by a model, by reading.
- **How it showed:** After `SIGTERM` to the primary of three nodes and its return, the table was empty.
- **Cause:** A standby takes over, and had none of those rows.
- **Fix:** The stopping primary [hands their files to its successor](../unlogged.md).
- **Test:** `test/finds/stores/primarys-restart-empties-unlogged-tables.py`, and `TestUnloggedRowsOutliveTheirPrimary` in `internal/node`.
- **Cost:** Writes to the store stalled for 1.0 s with small tables, 1.4 s with 97 MB and 2.3 s with 488 MB (one run, three cores, loopback). A store with no such table pays one query before its shutdown.
