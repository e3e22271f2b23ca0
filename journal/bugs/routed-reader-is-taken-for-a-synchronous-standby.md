# A routed reader could not be a synchronous standby, and nothing said so

- **Found by:** A reading of PostgreSQL's source, by a model.
- **How it showed:** `synchronous_standby_names` did not match it.
- **Cause:** Its name had a prefix. Without that, a commit would wait for the reader, and the reader for a later commit.
- **Fix:** A router refuses a reader that the setting lists, and cuts off one that an external store lists later.
- **Test:** `clients/routed-reader-is-taken-for-a-synchronous-standby.py`.
