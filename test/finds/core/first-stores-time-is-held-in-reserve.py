#!/usr/bin/python3
"""A transaction of a kind that has never needed the first store's time can still have it: after a pause, savepoints and settings.
One that has not used that store outlives its connection there, and never sees two times.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE far (at timestamptz DEFAULT now()); CREATE TABLE near (n int);
    CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE sql AS 'SELECT CURRENT_TIMESTAMP FROM (SELECT count(*) FROM near) n'"""
FIRST = "INSERT INTO far DEFAULT VALUES RETURNING at"
OPEN = "FROM pg_stat_activity WHERE state = 'idle in transaction' AND usename = current_user"

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn, direct, wrong = connect(c.routers()[0], prepare_threshold=None), connect(c.primary("shared")["dsn"]), []
    conn.execute(SCHEMA)
    c.split("g", "far", "s1")

    def begin(how: str, pause: float) -> tuple[str, object]:
        """Each is of a new kind, whose first guesses are used up."""
        first = f"{FIRST} AS kind{time.monotonic_ns()}"
        for _ in range(40):
            conn.execute(f"BEGIN; {first}; ROLLBACK")
        conn.execute(how)
        time.sleep(pause)
        return f"{how}, {pause}", answer(conn, first)

    def expect(case: str, sql: str, *right: object) -> None:
        if (got := answer(conn, sql)) not in right:
            wrong.append((case, sql, got, right))

    for how, pause in ("BEGIN", 0), ("BEGIN", 0.3), ("BEGIN ISOLATION LEVEL REPEATABLE READ", 0), ("BEGIN ISOLATION LEVEL REPEATABLE READ", 0.3):
        case, now = begin(how, pause)
        conn.execute("SET LOCAL app.x = 'kept'; SAVEPOINT a; SET LOCAL app.x = 'undone'; ROLLBACK TO a; SELECT pg_sleep(0.2) FROM far LIMIT 1")
        expect(case, "SELECT stamp()", now)
        expect(case, "INSERT INTO near VALUES (1) RETURNING current_setting('app.x')", [("kept",)])
        conn.execute("ROLLBACK TO a; COMMIT")
        expect(case, "TABLE near", [])

    for last in "SELECT now() FROM far LIMIT 1", "SELECT now() FROM (SELECT count(*) FROM near) n", "SELECT stamp()":
        case, now = begin("BEGIN", 0)
        direct.execute("SELECT pg_terminate_backend(pid, 60000) " + OPEN)
        expect("lost", last, "ERROR 40001" if "stamp" in last else now)
        expect("lost", "COMMIT", "ROLLBACK" if "stamp" in last else "COMMIT")
    begin("BEGIN", 0)
    conn.execute("COMMIT")
    while direct.execute("SELECT " + OPEN).rowcount:  # the reserve is given back
        time.sleep(0.05)
    verdict(not wrong, f"these differ: {wrong}")
