#!/usr/bin/python3
# Expected to fail.
"""A REPEATABLE READ transaction misses rows of its own snapshot, after REINDEX or CREATE INDEX CONCURRENTLY in a store that it comes to later.
No fault is needed. Breaks X3 and T1.

PostgreSQL makes such an index valid once the transactions with older snapshots have ended, and lists those once. A transaction that shares
a cut imports a store's snapshot up to 100 ms late (importAllAhead in internal/router/txn/imports.go), so that list has only the cut's exporter,
which ends right after the import. The transaction then plans with an index that lacks the rows which were deleted or changed after its snapshot.

CONTROL=1 leaves the index alone.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

BUILDS = {"id": "REINDEX INDEX CONCURRENTLY invoices_pkey", "number": "CREATE INDEX CONCURRENTLY by_number ON invoices (number)"}
BUILD_WAITS = "SELECT FROM pg_stat_activity WHERE wait_event = 'virtualxid'"


def try_once(column: str, n: int) -> object:
    """Returns what a transaction finds of an invoice that is deleted just after its snapshot."""
    writer.execute(f"BEGIN; DELETE FROM invoices WHERE id = {n}")
    build = pool.submit(migrator.execute, "SELECT" if CONTROL else BUILDS[column])
    while not build.done() and not store.execute(BUILD_WAITS).rowcount:  # for the writer
        time.sleep(0.01)
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.execute("SELECT count(*) FROM orders")
    writer.execute("COMMIT")
    wait([build], 1.5)  # on one PostgreSQL it waits for the reader
    found = answer(reader, f"SELECT id FROM invoices WHERE {column} = {n}")
    scanned = answer(reader, f"SELECT id FROM invoices WHERE {column} + 0 = {n}")
    reader.execute("ROLLBACK")
    build.result()
    migrator.execute("DROP INDEX IF EXISTS by_number")
    print(f"{BUILDS[column]}: by the index {found}, by a scan {scanned}", flush=True)
    return found


with cluster("shared,s1", nodes=1) as c, ThreadPoolExecutor() as pool:
    dsns = c.routers()
    reader, writer, migrator = connect(dsns[0], prepare_threshold=None), connect(dsns[1]), connect(dsns[1])
    writer.execute("""CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY, number int);
        INSERT INTO invoices SELECT n, n FROM generate_series(1, 2000) n""")
    c.split("billing", "invoices", "s1")
    writer.execute("ANALYZE invoices")
    store, wrong, rows = connect(c.primary("s1")["dsn"]), [], iter(range(1, 2000))
    for column, build in BUILDS.items():
        for _, n in zip(range(3 if CONTROL else 15), rows):
            if try_once(column, n) == []:
                wrong.append(f"no row {n} after {build}")
                break
    verdict(not wrong, f"expected each row of the transaction's snapshot, got {wrong or 'them'}")
