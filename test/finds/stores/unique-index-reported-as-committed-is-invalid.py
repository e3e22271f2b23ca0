#!/usr/bin/python3
"""While a store that has nothing to do with the table is down, CREATE UNIQUE INDEX CONCURRENTLY is not said to be committed
unless the index works, and DETACH PARTITION CONCURRENTLY leaves the catalog and the rows in agreement.

CONTROL=1 has no store down.
"""
import time

from helpers import Background, whole
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1,s2", nodes=1) as c:
    dsn = c.routers()[0]
    conn = connect(dsn)
    conn.execute("""CREATE TABLE users (email text); INSERT INTO users VALUES ('a'); CREATE TABLE other (k int);
        CREATE TABLE events (k int) PARTITION BY RANGE (k); CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (0) TO (10);
        INSERT INTO events VALUES (1)""")
    c.split("users", "users,events", "s1")
    c.split("other", "other", "s2")
    if not CONTROL:
        c.kill("s2-1")
        time.sleep(4)
    index = Background(lambda: connect(dsn).execute("CREATE UNIQUE INDEX CONCURRENTLY one_email ON users (email)").statusmessage)
    index.join(60)
    detach = Background(lambda: connect(dsn).execute("ALTER TABLE events DETACH PARTITION old_events CONCURRENTLY").statusmessage)
    detach.join(60)
    c.start("s2-1")
    whole(c)
    print(f"the index got {index.result} {index.message}\nthe detach got {detach.result} {detach.message}")
    duplicate = answer(conn, "INSERT INTO users VALUES ('a')")
    listed, rows = answer(conn, "SELECT count(*) FROM pg_inherits WHERE inhparent = 'events'::regclass"), answer(conn, "SELECT count(*) FROM events")
    claimed = index.result == "CREATE INDEX" or "was committed" in index.message
    verdict((not claimed or duplicate == "ERROR 23505") and listed == rows,
            f"expected 23505 for a duplicate if the index was committed, got {duplicate}; events lists {listed} partitions and has {rows} rows")
