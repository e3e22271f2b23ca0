#!/usr/bin/python3
# Expected to fail.
"""A checkout's table once had a rule, or a table that inherited from it, and a migration has dropped that. If it is next vacuumed or analyzed
in a sale, by hand or by autovacuum, every checkout from then on gets 40001 at COMMIT. Their retries keep the row hot, so that lasts until the next
schema change. No fault, and no move. Breaks B3, and T1 for an application that retries.

PostgreSQL clears relhasrules and relhassubclass only then, with no DDL. Both are in cleave.table_digest (store/schema/31_batch.sql), so
checkDigest (hot/batch/digest.go) refuses each member. But a rehearsal compares only files and publications (opens in hot/shape/writer.go),
and a refusal does not make the router read the definition again (HotRows.definition in router/deferral/definition.go).

CONTROL=1 leaves the VACUUM out.
"""
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from crowd import SELL, STOCK, heat
from rig import CONTROL, cluster, connect, verdict

SCHEMA = STOCK + """UPDATE stock SET qty = 1000000;
    CREATE TABLE orders (n int); CREATE RULE keep AS ON DELETE TO orders DO INSTEAD NOTHING;
    CREATE TABLE bills (n int); CREATE TABLE bills_2019 () INHERITS (bills)"""
MIGRATION = "DROP RULE keep ON orders; DROP TABLE bills_2019"
CLIENTS, PATIENCE = 6, 20


def checkout(dsn: str, table: str) -> tuple[bool, int]:
    """Tries until it commits, or has lost patience. Returns whether it has committed, and its tries."""
    tries, deadline = 0, time.monotonic() + PATIENCE
    with connect(dsn) as conn:
        while time.monotonic() < deadline:
            tries += 1
            try:
                with conn.transaction():
                    conn.execute(SELL)
                    conn.execute(f"INSERT INTO {table} VALUES (1)")
                    time.sleep(0.03)
                return True, tries
            except psycopg.errors.SerializationFailure:
                time.sleep(0.05)
    return False, tries


def sale(dsn: str) -> list[tuple[bool, int]]:
    heat(dsn)
    with ThreadPoolExecutor(CLIENTS) as pool:
        return list(pool.map(checkout, [dsn] * CLIENTS, ["orders", "bills"] * (CLIENTS // 2)))


with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    for sql in (SCHEMA, "ALTER TABLE orders SET (autovacuum_enabled = off); ALTER TABLE bills SET (autovacuum_enabled = off)", MIGRATION):
        connect(router).execute(sql)
    assert all(placed for placed, _ in sale(router))
    if not CONTROL:
        connect(router).execute("VACUUM ANALYZE orders, bills")
    outcomes = sale(router)
    placed, tries = (sum(column) for column in zip(*outcomes))
    verdict(placed == CLIENTS, f"expected {CLIENTS} checkouts to commit, got {placed}, in {tries} tries over at most {PATIENCE} s")
