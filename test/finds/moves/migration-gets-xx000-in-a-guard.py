#!/usr/bin/python3
"""A migration gets XX000 in a store that does not own its table, if another session's change makes it open that table anew while its index is half made.

The statement is held at its write to a catalog, and the table's definition is invalidated meanwhile. CONTROL=1 invalidates nothing.
"""
import concurrent.futures
import itertools
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

MIGRATIONS = {"CREATE INDEX ON {} (n)": "CREATE INDEX", "ALTER TABLE {} ADD UNIQUE (n, k)": "ALTER TABLE", "CREATE INDEX CONCURRENTLY ON {} (k, n)": "CREATE INDEX"}

with cluster("shared,s1", nodes=1, routers=1) as c, concurrent.futures.ThreadPoolExecutor() as pool:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE moved (k int PRIMARY KEY, n int); CREATE TABLE stayed (LIKE moved INCLUDING ALL)")
    c.split("g", "moved", "s1")
    stores = {table: connect(c.primary(name)["dsn"]) for table, name in [("moved", "shared"), ("stayed", "s1")]}
    for (table, other), (sql, tag) in itertools.product(stores.items(), MIGRATIONS.items()):
        with connect(other.info.dsn, password=other.info.password) as holder:
            holder.execute("BEGIN; LOCK pg_index IN SHARE MODE")
            migration = pool.submit(answer, db, sql.format(table))
            while not other.execute("SELECT FROM pg_locks WHERE relation = 'pg_index'::regclass AND NOT granted").rowcount:
                assert not migration.done(), migration.result()
                time.sleep(0.01)
            if not CONTROL:
                other.execute("SELECT cleave_own_forget(cleave.plant_decoys(ARRAY[%s::regclass::oid]))", [table])
        if migration.result() != tag:
            verdict(False, f"{sql.format(table)} gave {migration.result()}")
    counts = [answer(store, "SELECT count(*) FROM pg_index WHERE indrelid = %s::regclass AND indisvalid", [table]) for store in stores.values() for table in stores]
    verdict(counts == [[(4,)]] * 4, f"every migration succeeded, and the tables have {counts} indexes in the two stores")
