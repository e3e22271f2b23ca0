#!/usr/bin/python3
# Judges time.
"""A transaction that comes late and unexpectedly to code which reads a store's own time gets the time of its BEGIN, and no 40001.
That holds while the pool is crowded, in a sale, for a keyword in a default, and for one that no store replaces.
The stores' leases must run throughout.
"""
import itertools
import pathlib
import re
import sys
import threading
import time
import urllib.request

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE far (n int, at timestamptz DEFAULT now()); CREATE TABLE near (n int, at timestamptz DEFAULT CURRENT_TIMESTAMP);
    CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 100000000)"""
STAMP = "CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE sql AS 'SELECT CURRENT_TIMESTAMP FROM (SELECT count(*) FROM near) n'"
FIRST = "INSERT INTO far (n) VALUES (1) RETURNING at"
KINDS = itertools.count()

with cluster("shared,s1", nodes=1, routers=1) as c:
    with (c.dir / "cluster.yaml").open("a") as file:
        file.write("pool: {size: 16}\n")
    c("dev", "stop", "router-1", "--dir", c.dir)
    c.start("router-1")
    dsn, wrong = c.routers()[0], []
    conn = connect(dsn)
    conn.execute(SCHEMA)
    c.split("g", "far,stock", "s1")

    def play(case: str, first: str, last: str) -> None:
        """Each is of a new kind, whose first guesses are used up."""
        first += f" AS kind{next(KINDS)}" if case != "sale" else ""
        for _ in range(40):
            conn.execute(f"BEGIN; {first}; ROLLBACK")
        conn.execute("BEGIN")
        now = answer(conn, first)
        time.sleep(0.2)
        if (got := answer(conn, last)) != now:
            wrong.append((case, now, got))
        conn.execute("ROLLBACK")

    play("default", FIRST, "INSERT INTO near (n) SELECT 1 UNION SELECT 1 RETURNING at")
    conn.execute("CREATE VIEW exact AS SELECT CURRENT_TIMESTAMP(6) AS at FROM stock")
    play("other store", "SELECT count(*) = 0 FROM near", "SELECT clock_timestamp() - at > '150 ms' FROM exact")
    conn.execute("DROP VIEW exact;" + STAMP)

    others = [connect(dsn) for _ in range(12)]
    for other in others:
        other.execute(f"BEGIN; {FIRST}")
    play("crowded pool", FIRST, "SELECT stamp()")
    for other in others:
        other.close()

    done = threading.Event()

    def buy() -> None:
        buyer = connect(dsn)
        while not done.is_set():
            for sql in "BEGIN", FIRST, "UPDATE stock SET n = n - 1 WHERE id = 1", "COMMIT":
                answer(buyer, sql)

    def deferred() -> int:
        text = urllib.request.urlopen(f"http://{c.status()['routers'][0]['http']}/metrics").read().decode()
        return sum(map(int, re.findall(r'cleave_hot_deferred_total\{table="public.stock"\} (\d+)', text)))

    buyers = [threading.Thread(target=buy, daemon=True) for _ in range(64)]
    for thread in buyers:
        thread.start()
    while deferred() < 500:
        time.sleep(0.1)
    play("sale", FIRST, "SELECT stamp()")
    done.set()
    for thread in buyers:
        thread.join()
    verdict(not wrong, f"these differ: {wrong}")
