#!/usr/bin/python3
"""A row that a transaction has inserted in the first store has that transaction's id as its xmin, also if the insert follows that of its parent.

Such an insert ran ahead of its barrier, under a savepoint. CONTROL=1 sends no cross-store transaction first, so it needs no barrier.
Pipelined parents and a changed key have a savepoint too. Their xmin may be refused, unless it has been read before.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (order_id int REFERENCES orders);
        CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 0)""")
    PARENTS = [f"{how}_{when}" for how in ("piped", "rekeyed") for when in ("read", "unread")]
    for t in PARENTS:
        conn.execute(f"CREATE TABLE {t} (id int PRIMARY KEY); CREATE TABLE stock_{t} (id int REFERENCES {t}); INSERT INTO {t} VALUES (0)")
    c.split("stock", "stock*", "s1")
    found = []
    for n in range(1, 20):
        if not CONTROL:
            conn.execute(f"BEGIN; UPDATE stock SET n = n + 1 WHERE id = 1; INSERT INTO orders VALUES (-{n}); COMMIT")
        for sql in "BEGIN", f"INSERT INTO orders VALUES ({n})", f"INSERT INTO lines VALUES ({n})":
            conn.execute(sql)
        found += answer(conn, "SELECT count(*) FROM lines WHERE xmin = pg_current_xact_id()::xid")
        conn.execute("COMMIT")
    for t in PARENTS:
        if t.endswith("_read"):
            conn.execute(f"SELECT xmin FROM {t}")
        conn.execute("BEGIN")
        if t.startswith("piped"):
            with conn.pipeline():
                for sql in f"INSERT INTO {t} VALUES (%s)", f"INSERT INTO stock_{t} VALUES (%s)":
                    conn.execute(sql, [1])
        else:
            conn.execute(f"UPDATE {t} SET id = 1")
        own = answer(conn, f"SELECT count(*) FROM {t} WHERE xmin = pg_current_xact_id()::xid")
        found += [] if t.endswith("unread") and own == "ERROR 0A000" else [own[0]]
        conn.execute("ROLLBACK")
    verdict(set(found) == {(1,)}, f"{len(found) - found.count((1,))} of {len(found)} transactions did not find their own row by its xmin")
