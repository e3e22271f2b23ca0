#!/usr/bin/python3
"""A direct client commits without a flush in a store of one node, whose log writer is paused. Transactions read that row in several ways, or refer to it, and write it to
another store. The node then crashes. No write outlives the row, and a transaction whose read was safe before a crash still commits after it."""
import signal
import time

from helpers import children, titled, whole
from rig import answer, cluster, connect, send, verdict


def plainly(conn, n):
    return conn.execute("SELECT id FROM parent WHERE id = %s", [n]).fetchone()[0]


def pipelined(conn, n):
    with conn.pipeline():
        cursors = [conn.execute("SELECT max(id) FROM parent WHERE id <= %s", [n]) for _ in range(3)]
    return cursors[-1].fetchone()[0]


def by_cursor(conn, n):
    return conn.execute("FETCH late").fetchone()[0]


def by_key(conn, n):
    return conn.execute("INSERT INTO child VALUES (%s) RETURNING p", [n]).fetchone()[0]


with cluster("shared,s1,s2", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    app, patient = connect(dsn), connect(dsn)
    app.execute("""CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (p int REFERENCES parent); CREATE TABLE note (p int); INSERT INTO parent VALUES (0);
        CREATE FUNCTION newest() RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN SELECT max(id) INTO n FROM parent; RETURN n; END'""")
    c.split("p", "parent", "s2")
    c.split("g", "child,note", "s1")
    wrong = []
    for n, read in enumerate((plainly, pipelined, by_cursor, by_key), 1):
        node = c.primary("s2")
        direct = connect(node["dsn"], options="-c synchronous_commit=off")
        patient.execute("BEGIN; SELECT FROM parent JOIN note ON p = id; INSERT INTO note VALUES (0)")
        for value in 0, 0, 0, n:
            app.execute("BEGIN")
            if read is by_cursor:
                app.execute("DECLARE late CURSOR FOR SELECT newest() FROM parent")
            if value:
                doomed = [node["pid"], node["postgres_pid"]] + children(node["postgres_pid"])
                send(titled(node["postgres_pid"], "walwriter"), signal.SIGSTOP)
                for _ in range(3):  # so that one has followed the earlier read, and the next is far off
                    beat, deadline = answer(direct, "SELECT max(beat) FROM cleave.leases"), time.monotonic() + 30
                    while answer(direct, "SELECT max(beat) FROM cleave.leases, pg_sleep(0.002)") == beat:
                        assert time.monotonic() < deadline, "no renewal"
                direct.execute("INSERT INTO parent VALUES (%s)", [n])
            app.execute(f"INSERT INTO note VALUES ({read(app, value)}); COMMIT")
        send(doomed, signal.SIGKILL)
        c("dev", "stop", "s2-1", "--dir", c.dir)
        c.start("s2-1")
        whole(c)
        got = answer(patient, "COMMIT"), answer(app, "SELECT p FROM note EXCEPT SELECT id FROM parent")
        if got != ("COMMIT", []):
            wrong.append((read.__name__, got))
        app.execute("DELETE FROM note")
    verdict(not wrong, f"the earlier transaction's commit, and the notes of lost rows: {wrong}")
