#!/usr/bin/python3
"""A REPEATABLE READ transaction that comes to a store after 100 ms gets a connection that does not match its session. It reads '' for a custom setting
that only another session has set, NULL for one that it has set and rolled back, and its role's default where RESET should bring back a start-up option.
No fault is needed. Breaks E1, E2 and T1.

That connection has imported the snapshot ahead, for the settings of that time, and belongs to no participant yet. So refuseStrays and RefuseLateResets
(internal/router/settings) do not see it, and Adopted (internal/router/front/participant.go) takes it although the session's settings have changed.

CONTROL=1 runs the same at READ COMMITTED.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

CASES = {
    "another session's setting": ["SELECT current_setting('app.tenant', true) FROM invoices"],
    "a setting that was rolled back": ["SAVEPOINT a", "SET app.step = 1", "ROLLBACK TO a", "SELECT current_setting('app.step', true) FROM invoices"],
    "a start-up option": ["SELECT set_config('work_mem', NULL, true) FROM invoices"],
}


def report(dsn: str, statements: list[str], imported: bool) -> object:
    with connect(dsn, options="-c work_mem=7MB") as other:
        other.execute("BEGIN; SET LOCAL app.tenant = 5; SELECT FROM invoices; COMMIT")
    with connect(dsn, options="-c work_mem=7MB") as conn:
        conn.execute("BEGIN" if CONTROL else "BEGIN ISOLATION LEVEL REPEATABLE READ")
        conn.execute("SELECT FROM orders")
        deadline = time.monotonic() + 3
        while imported and time.monotonic() < deadline and not store.execute("SELECT FROM pg_stat_activity WHERE query ~ '^(SET TRANSACTION SNAPSHOT|SELECT cleave.confirm_import)' AND xact_start IS NOT NULL").rowcount:
            time.sleep(0.05)
        got = [answer(conn, sql) for sql in statements][-1]
        conn.execute("ROLLBACK")
        return got


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router, wrong = c.routers()[0], []
    for dsn in router, reference:
        connect(dsn).execute("CREATE TABLE orders (id int); CREATE TABLE invoices AS SELECT 1 AS id")
    c.split("billing", "invoices", "s1")
    store = connect(c.primary("s1")["dsn"])
    for name, statements in CASES.items():
        got, expected = report(router, statements, not CONTROL), report(reference, statements, False)
        print(f"{name}: expected {expected}, got {got}", flush=True)
        if got not in (expected, "ERROR 40001"):
            wrong.append(f"{got} for {name}, and not {expected}")
    verdict(not wrong, f"expected PostgreSQL's values or 40001, got {wrong or 'those'}")
