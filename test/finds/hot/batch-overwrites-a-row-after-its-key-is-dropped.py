#!/usr/bin/python3
"""In a sale, a direct client drops the hot table's primary key unseen, and adds a second row with the hot key. Each order must then take one from
both rows, or get 40001. CONTROL=1 leaves the key.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, unwatched, verdict

done, taken, errors = threading.Event(), [], set()


def buy(conn: psycopg.Connection) -> None:
    while not done.is_set():
        try:
            with conn.transaction():
                rows = conn.execute("UPDATE stock SET sold = sold + 1 WHERE id = %s", [1]).rowcount
                conn.execute("INSERT INTO orders VALUES (1)")
            taken.append(rows)
        except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):  # as on one PostgreSQL, which may lock the two in either order
            pass
        except psycopg.Error as error:
            errors.add(error.sqlstate)
            return


def sell(orders: int) -> None:
    orders += len(taken)
    while len(taken) < orders and not errors:
        time.sleep(0.02)


with cluster(nodes=1, routers=1) as c:
    dsn, owner = c.routers()[0], connect(c.primary("s1")["dsn"])
    connect(dsn).execute("CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0); CREATE TABLE orders (id int)")
    c.split("g", "stock", "s1")
    buyers = [threading.Thread(target=buy, args=[connect(dsn)]) for _ in range(16)]
    for buyer in buyers:
        buyer.start()
    sell(500)
    unwatched(owner, "SELECT" if CONTROL else "ALTER TABLE stock DROP CONSTRAINT stock_pkey; INSERT INTO stock VALUES (1, 0)")
    sell(100)
    done.set()
    for buyer in buyers:
        buyer.join()
    sold = answer(owner, "SELECT sum(sold) FROM stock")
    verdict(sold == [(sum(taken),)] and not errors, f"clients were told of {sum(taken)} rows, and the table has sold {sold}; errors: {errors}")
