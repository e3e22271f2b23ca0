# A schema dump lost keys while the first store was copied into

- **Found by:** An outside test of moves, run by a model.
- **Showed as:** `pg_dump -s` through a router succeeded with no key or index, and `\d` showed none.
- **Cause:** Routers answer from the first store's catalogs, where the copy had suspended the indexes, and its `VACUUM` had then cleared `relhasindex`.
- **Fix:** The read guard that `pg_dump` meets refuses it meanwhile. The mover does not vacuum in the first store, and each second undoes what autovacuum has noted.
- **Cost:** Every dump through a router is refused for that time, since the first store cannot see which tables it has locked. Autovacuum freezes such a copy later. `\d` can still lack the indexes for a second after it.
- **Test:** `test/finds/moves/schema-dump-loses-keys-while-first-store-is-copied-into.py`.
