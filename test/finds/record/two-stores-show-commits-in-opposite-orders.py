#!/usr/bin/python3
# Expected to fail, by a race.
"""With no fault and no setting, one client's SELECT shows cross-store transaction A without B, while another's shows B without A.
One PostgreSQL shows commits in one order to all, so of any two snapshots one contains the other. Each writer here counts up a row of its own
in two stores, in one transaction, and each read is one statement on one table.
Breaks T1 and B2. Cause: internal/commit/barrier/barrier.go, drain, waits only for what was decided before the read began, and
internal/commit/xact finishes unrelated participants in any order. So two reads that overlap can each see another of two commits.
With CONTROL=1 both tables are in one store."""
import multiprocessing
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

WRITERS = 6


def work(dsn: str, role: int | str, end: float) -> set[tuple[int, ...]]:
    conn, seen = connect(dsn), set()
    while time.time() < end:
        try:
            if isinstance(role, int):
                with conn.transaction():
                    for table in "orders", "invoices":
                        conn.execute(f"UPDATE {table} SET n = n + 1 WHERE k = %s", [role])
            else:
                seen.add(tuple(n for n, in conn.execute(f"SELECT n FROM {role} ORDER BY k")))
        except psycopg.errors.SerializationFailure:
            pass
    return seen


with cluster("shared,s1", nodes=1, routers=1) as c, multiprocessing.get_context("fork").Pool(WRITERS + 6) as pool:
    dsn = c.routers()[0]
    for table in "orders", "invoices":
        connect(dsn).execute(f"CREATE TABLE {table} (k int PRIMARY KEY, n int); INSERT INTO {table} SELECT k, 0 FROM generate_series(0, {WRITERS - 1}) k")
    c.split("g", "orders,invoices" if CONTROL else "orders", "s1")
    roles, forks, count = [*range(WRITERS)] + ["orders", "invoices"] * 3, [], 0
    for _ in range(6):
        end = time.time() + 5
        seen = sorted(((s, role) for role, some in zip(roles, pool.starmap(work, [(dsn, role, end) for role in roles], 1)) for s in some), key=lambda s: sum(s[0]))
        count += len(seen)
        if forks := [(a, b) for a, b in zip(seen, seen[1:]) if any(x > y for x, y in zip(a[0], b[0]))]:
            break
    pool.close()
    pool.join()
    verdict(not forks, f"expected each of {count} snapshots to contain the one before it, got {len(forks)} pairs that contradict each other{forks and f', such as {forks[0]}' or ''}")
