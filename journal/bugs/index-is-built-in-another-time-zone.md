# A follower computed index entries in another time zone

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** With an `IMMUTABLE` wrapper of `ts::date` in a database that is not in UTC, queries missed rows after a flip, a unique index let duplicates in, and generated values changed. `verify` found nothing.
- **Cause:** The relay fixes `TimeZone` and the other settings that decide how values print, for its whole session. The table's code ran under those, and so did the check of its indexes.
- **Fix:** Rows are parsed under the relay's settings, and then inserted under those with which the table's owner logs in. Index builds and checks use those too. A writer may have had others, which nobody can know. So a generated column that calls the application's functions is always copied, not computed, and `verify` also checks such indexes in the owner, and refuses the move if they do not hold under those settings.
- **Test:** `test/finds/tools/index-is-built-in-another-time-zone.py`.
- **Cost:** Writers of a table with such a generated column take turns in the follower. A verification reads such an index in the owner too, and one that is stale there must be rebuilt before a flip. Only B-trees can be checked, and only for the rows that they have by then.
