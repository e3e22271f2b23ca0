# On version 18, a first flip looked like DDL behind the routers' backs

- **Found by:** A run of the scripts on version 18, by a model.
- **How it showed:** A `CREATE MATERIALIZED VIEW` across stores got `40001` just after the flip.
- **Cause:** The helper that takes the name of `pg_get_sequence_data` was made with no event trigger's note, and no longer had cleave's name.
- **Fix:** It is no trace.
- **Test:** `test/finds/moves/flip-leaves-a-trace-of-its-own.py`.
