# A divided group's new table was in no feed

- **Found by:** an outside test of recent fixes, run by a model.
- **Showed as:** no events of a detached partition.
- **Cause:** a carried publication took new tables of its first group alone.
- **Fix:** it takes those of any group that it has a table of.
- **Test:** `test/finds/clients/divided-groups-new-table-is-in-no-feed.py`.
