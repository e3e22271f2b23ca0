# Another database's cross-store commit failed this one's reads

- **Found by:** a tester, with two clusters that each split a database of one server.
- **Showed as:** Plain reads got `40001`: "decided by a store that is not in the cluster file".
- **Cause:** Two listings of the prepared transactions did not keep to their own database. Nor did the checks before a store's release and cleave's removal.
- **Fix:** They do. The listings ask for the name by `pg_identify_object_as_address`, since a join would lock `pg_database`, which has no fast path, in every read.
- **Cost:** A look in the catalog's cache for each prepared transaction; not timed.
- **Test:** `tools/another-databases-commit-fails-this-ones-reads.py`
