# Two leads that no longer hold

Both come from an outside test of the operator's tools, run by a model.

- **`CleaveStoreHasNoPrimary` has no series when all of a store's nodes are down.** It now also goes by the coordinators' `cleave_store_writable`.
  With the only node of a store killed, that was 0 after 4 s, for the first store too. `packaging/alerts_test.yaml` fires the alert with no node's series.
- **What cleave keeps by OID is stale after `pg_upgrade`.** A running store's tables have 17 columns of OIDs. Fourteen name relations, whose OIDs `pg_upgrade` keeps.
  Two name files, and have rows only during a move. The last is `stand_ins.key`, a constraint's. `pg_upgrade` is refused during a move and while any stand-in exists,
  which `test/finds/tools/pg-upgrade-breaks-a-split.py` shows. The routers' shared copy of the catalog lapses after 10 s.
