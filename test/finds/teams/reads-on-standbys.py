#!/usr/bin/python3
"""Reads on standbys see every acknowledged write, and never half of a transaction, while a standby is paused, a primary is lost and the group flips."""
import contextlib
import threading

import psycopg
from kit import expect, finish, standby_reads, until
from rig import answer, cluster, connect

acknowledged, stale, done = [0], [], threading.Event()


def write():
    while not done.wait(0.01):
        with contextlib.suppress(psycopg.Error), connect(dsn) as conn:
            while not done.wait(0.01):
                conn.execute("BEGIN; UPDATE a SET n = n + 1")
                (n,), = conn.execute("UPDATE b SET n = n + 1 RETURNING n")
                conn.execute("COMMIT")
                acknowledged[0] = n


def read(steps):
    conns = {"standby": connect(dsn, user="reports", password="pw"), "primary": connect(dsn)}
    while not done.wait(0.01):
        seen = [acknowledged[0]]
        try:
            seen += [conns[where].execute(f"SELECT sum(n) FROM {table}").fetchone()[0] for where, table in steps]
        except psycopg.Error as error:
            if error.sqlstate != "40001":  # as any read gets from a store that has no primary for 10 s
                stale.append(str(error))
        if None in seen or seen != sorted(seen):
            stale.append(seen)


def go_on():
    reads, writes = answered(), acknowledged[0]
    until(lambda: answered() > reads + 40 and acknowledged[0] > writes + 10)


with cluster("shared,s1", nodes=3, routers=1) as c:
    dsn, answered = c.routers()[0], standby_reads(c)
    conn = connect(dsn)
    conn.execute("""CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (LIKE a INCLUDING ALL); INSERT INTO a VALUES (1, 0); INSERT INTO b TABLE a;
        CREATE UNLOGGED TABLE scratch AS SELECT 7 n; CREATE ROLE reports LOGIN PASSWORD 'pw'; GRANT SELECT ON a, b TO reports;
        ALTER ROLE reports SET cleave.standby = on""")
    expect("a default that would shut the role out", "ERROR 22023", answer(connect(c.routers()[0]), "ALTER ROLE reports SET cleave.standby = perhaps"))
    c.split("g", "b", "s1", finish=False)
    conn.execute("SET cleave.standby = on")
    until(lambda: conn.execute("TABLE a") and answered())
    expect("an unlogged table", [(7,)], answer(conn, "TABLE scratch"))
    expect("the server's own state", [[(False,)], [("off",)]], [answer(conn, f"SELECT {call} FROM a") for call in ("pg_is_in_recovery()", "current_setting('transaction_read_only')")])
    expect("an error", "ERROR 22012", answer(conn, "SELECT 1 / n FROM a"))
    expect("a long answer", 100000, len(answer(conn, "SELECT g FROM a, generate_series(1, 100000) g")))
    expect("a privilege", "ERROR 42501", answer(connect(dsn, user="reports", password="pw"), "TABLE scratch"))
    conn.execute("BEGIN; TABLE a; UPDATE a SET n = 5")
    expect("its own write", [(5,)], answer(conn, "SELECT n FROM a"))
    conn.execute("ROLLBACK")
    expect("a bad value", "ERROR 22P02", answer(conn, "SET cleave.standby = sometimes"))

    orders = [("standby", "a"), ("standby", "b"), ("primary", "a")], [("primary", "b"), ("standby", "a"), ("standby", "b"), ("primary", "b")]
    threads = [threading.Thread(target=write, daemon=True)] + [threading.Thread(target=read, args=[steps], daemon=True) for steps in orders]
    for thread in threads:
        thread.start()
    go_on()
    c.pause(next(n["name"] for n in c.nodes("s1") if n["role"] != "primary"))
    go_on()
    c.resume()
    until(lambda: c("status", "--check-members", check=False).returncode == 0)
    c.kill(c.primary("s1")["name"])
    go_on()
    for step in "reverse", "flip":
        c(step, "g")
        go_on()
    done.set()
    for thread in threads:
        thread.join()
    expect("stale reads", [], stale[:5])
    finish()
