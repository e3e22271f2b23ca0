#!/usr/bin/python3
"""An application that is not yet on a router inserts orders, whose foreign key will cross stores. check SEES it, and says "The move captures that, and the flip shuts
it out", so `move` runs. From the start of the move every one of its orders fails with 55000.

Promise: T2, K2 and B3; check's own words. It blocks the move for the same writer if the INSERT happens to be the session's last statement.
Cause: sampleDirectClients (check/direct.go) puts the tables that it finds by their locks in `writes`, but only those of the session's last, parsable statement in
`checked`. So a transaction that goes on after its INSERT, or an INSERT of over 1,023 bytes, as an ORM's is, only blocks the flip.
CONTROL=1 sends a short INSERT."""
import collections
import threading
import time

import psycopg
from check_kit import SCHEMA
from rig import CONTROL, cluster, connect, verdict

INSERT = f"INSERT INTO orders (customer, note) VALUES (1, '{'x' * (10 if CONTROL else 1100)}')"
outcomes, done = collections.Counter(), threading.Event()


def sell(conn):
    while not done.is_set():
        try:
            with conn.transaction():
                conn.execute(INSERT)
                time.sleep(0.02)
            outcomes["placed"] += 1
        except psycopg.Error as error:
            outcomes[f"{error.sqlstate} {str(error).splitlines()[0]}"] += 1
            time.sleep(0.02)


with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute(SCHEMA + """ALTER TABLE orders ADD note text, ADD FOREIGN KEY (customer) REFERENCES customers;
        CREATE ROLE legacy LOGIN PASSWORD 'pw'; GRANT ALL ON orders, orders_id_seq TO legacy""")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    seller = threading.Thread(target=sell, args=[connect(c.primary("shared")["dsn"], user="legacy", password="pw", application_name="legacy")], daemon=True)
    seller.start()
    print(c("check", "g", "--to", "s1", "--all", check=False).stdout)
    print("move exits", c("move", "g", "--to", "s1", check=False).returncode)
    time.sleep(1)
    done.set()
    seller.join()
    verdict(list(outcomes) == ["placed"], f"the direct writer got {dict(outcomes)}")
