#!/usr/bin/python3
"""A transaction keeps its snapshot while its table is put in a group and copied, since nothing has moved until the flip. Its writes obey
their keys, and arrive. So does a row that passes its check only in its writer's time zone. CONTROL=1 begins the transactions later.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

CASES = [(level, reads, step) for level in ("REPEATABLE READ", "SERIALIZABLE") for reads in (False, True) for step in ("create", "move")]
wrong = []


def expect(conn, sql: str, right) -> None:
    if (got := answer(conn, sql)) != right:
        wrong.append((sql, got))


with cluster("shared,s1", nodes=1, routers=1) as c:
    db, sessions = connect(c.routers()[0]), []
    db.execute("""CREATE DOMAIN morning AS timestamptz CHECK (extract(hour FROM VALUE) < 12);
        CREATE TABLE t_days (at timestamptz, day date, CHECK (day = at::date)); CREATE TABLE t_hours (at morning)""")
    db.execute("SET TimeZone = 'Asia/Tokyo'; INSERT INTO t_days VALUES ('2026-01-02 01:00', '2026-01-02'); INSERT INTO t_hours VALUES ('2026-01-02 01:00')")
    for n in range(len(CASES)):
        db.execute(f"CREATE TABLE t_{n} (k int PRIMARY KEY); INSERT INTO t_{n} VALUES (1), (2)")
        db.execute(f"CREATE TABLE child_{n} (k int REFERENCES t_{n} ON DELETE CASCADE); INSERT INTO child_{n} VALUES (1)")
    for n, (level, reads, _) in enumerate(CASES):
        sessions.append(connect(c.routers()[0]))
        sessions[n].execute(f"BEGIN ISOLATION LEVEL {level}")
        if not CONTROL:
            sessions[n].execute(f"TABLE t_{n}" if reads else "SELECT 1")
    for step, command in ("create", ("group", "create", "g", "--owner", "g", "--tables", "t_*")), ("move", ("move", "g", "--to", "s1")):
        c(*command)
        for n, conn in enumerate(sessions):
            if CASES[n][2] == step:
                expect(conn, f"SELECT count(*) FROM t_{n}", [(2,)])
                expect(conn, "SAVEPOINT s", "SAVEPOINT")
                expect(conn, f"INSERT INTO child_{n} VALUES (9)", "ERROR 23503")
                expect(conn, "ROLLBACK TO s", "ROLLBACK")
                expect(conn, f"INSERT INTO t_{n} VALUES (3); INSERT INTO child_{n} VALUES (3); DELETE FROM t_{n} WHERE k = 1", "INSERT 0 1")
                expect(conn, "COMMIT", "COMMIT")
    c("flip", "g", "--force")
    for n in range(len(CASES)):
        expect(db, f"SELECT ARRAY(TABLE t_{n} ORDER BY k), ARRAY(TABLE child_{n})", [([2, 3], [3])])
    expect(db, "SELECT count(*) FROM t_days, t_hours", [(1,)])
    expect(db, "INSERT INTO t_days VALUES ('2026-01-02 01:00', '2026-01-01')", "ERROR 23514")
    expect(db, "INSERT INTO t_hours VALUES ('2026-01-02 13:00')", "ERROR 23514")
    verdict(not wrong, f"wrong answers: {wrong}")
