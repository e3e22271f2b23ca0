# A routed subscriber had another name

- **Found by:** An outside test, run by a model.
- **How it showed:** `pg_stat_replication` had no row under its own.
- **Cause:** The router marked it by a prefix.
- **Fix:** The router notes the backend in `cleave.routed_readers`, which no `SET` or `DISCARD ALL` undoes.
- **Test:** `clients/subscriber-is-not-found-under-its-name.py`.
