# A reader that was not understood was given every publication

- **Found by:** A model that was fixing its neighbours.
- **How it showed:** Its command ended in a semicolon, began with white space, or was cut off in `pg_stat_activity`.
- **Cause:** Such a slot was taken for an idle one.
- **Fix:** The first two are parsed. The third refuses the flip, unless what shows has all the publications of the group.
- **Test:** `clients/carried-reader-with-a-long-list-is-given-more.py`.
