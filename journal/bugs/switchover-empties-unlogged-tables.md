# A switchover emptied unlogged tables

- **Found by:** an outside test of the operator's tools, run by a model, by reading.
- **How it showed:** The command succeeded, and the tables had no rows. The steps for a rolling restart said that no acknowledged write is lost.
- **Cause:** Only the primary has those rows, and a promotion resets them.
- **Fix:** The command refuses, with their names, unless it is given `--discard-unlogged`. Empty tables count, since they can be written until the primary stops, and placeholders do not. A rolling restart now begins with it. A signal [hands the tables over](primarys-restart-empties-unlogged-tables.md).
- **Test:** `test/finds/stores/switchover-empties-unlogged-tables.py`.
- **Cost:** One query before a switchover. A script that switches such a store needs the option.
