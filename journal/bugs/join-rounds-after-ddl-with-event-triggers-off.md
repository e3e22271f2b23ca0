# Routers missed DDL that ran with event triggers off

- **Found by:** A reading of the code, by a model.
- **How it showed:** As in [the bug before it](join-rounds-after-owners-own-migration.md): a write across stores rounded a column that its owner had widened.
- **Cause:** Only an event trigger started a comparison of the stores.
- **Fix:** The catalog has an outline of each table: its columns, their types and its keys. Under its table locks, a statement between stores has each store compare its own, and look
  whether an event trigger saw the statement's views and functions made. A trace is noted as a stray that blocks nothing, and the usual comparison follows. A cascade checks that its key still exists.
- **In one store:** A statement there looks for nothing, which was [a bug of its own](ddl-with-event-triggers-off-is-not-seen.md).
- **Not chosen:** Polling alone leaves a window in which a write saves a wrong value. The writer of a row in `pg_attribute` tells nothing, since a flip writes those rows too.
- **Test:** `test/finds/teams/join-rounds-after-ddl-with-event-triggers-off.py`.
- **Cost:** About 70 µs for each table of a statement between stores, and 150 more if it uses a view or function, in a round trip that it already made. A coordinator's look takes 5 ms, every 2 s at most.
