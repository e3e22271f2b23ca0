#!/usr/bin/python3
"""A router of format 11 and one of today's sell from the same rows, so each row has two queues. Checkouts of every kind go on through
migrations and a reversal. Each acknowledged one must be booked once, ids must follow the rows' order, and every audit must balance."""
import itertools
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(sys.path[0]))
import psycopg
import rig
from rig import cluster, connect, verdict

STOCK, CLIENTS = 1000000, 16
SCHEMA = f"""
CREATE TABLE seats (show int PRIMARY KEY, free int NOT NULL); INSERT INTO seats VALUES (0, {STOCK}), (1, {STOCK});
CREATE TABLE bookings (id bigserial PRIMARY KEY, ref int NOT NULL, show int NOT NULL, seen int);
CREATE TABLE wishes (ref int NOT NULL, show int NOT NULL);
CREATE FUNCTION book(r int, s int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE seats SET free = free - 1 WHERE show = s; INSERT INTO bookings (ref, show) VALUES (r, s); END $$;
CREATE FUNCTION fulfil() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE seats SET free = free - 1 WHERE show = NEW.show; INSERT INTO bookings (ref, show) VALUES (NEW.ref, NEW.show); RETURN NULL; END $$;
CREATE TRIGGER fulfil AFTER INSERT ON wishes FOR EACH ROW EXECUTE FUNCTION fulfil()"""
SELL = "UPDATE seats SET free = free - 1 WHERE show = %s"
AUDIT = f"SELECT (SELECT {2 * STOCK} - sum(free) FROM seats), count(*) FROM bookings"


def checkout(conn, ref, show):
    kind, seen = random.choice(["plain"] * 6 + ["returning", "locking", "function", "trigger"]), None
    if kind == "function":
        return conn.execute("SELECT book(%s::int, %s::int)", [ref, show])
    if kind == "trigger":
        return conn.execute("INSERT INTO wishes (ref, show) VALUES (%s, %s)", [ref, show])
    if kind == "locking":
        seen = conn.execute("SELECT free - 1 FROM seats WHERE show = %s FOR UPDATE", [show]).fetchone()[0]
        conn.execute("UPDATE seats SET free = %s WHERE show = %s", [seen, show])
    elif kind == "returning":
        seen = conn.execute(SELL + " RETURNING free", [show]).fetchone()[0]
    else:
        conn.execute(SELL, [show])
    return conn.execute("INSERT INTO bookings (ref, show, seen) VALUES (%s, %s, %s) RETURNING id", [ref, show, seen])


def commit(conn, work):
    while True:
        try:
            with conn.transaction():
                return work()
        except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
            pass


def buy(router):
    conn = connect(routers[router])
    while not stop.is_set():
        ref = next(refs)
        commit(conn, lambda: checkout(conn, ref, ref % 2))
        acknowledged[router].append(ref)


def go_on():
    """Audits through both routers, until each has sold some more."""
    wanted = [len(done) + 60 for done in acknowledged]
    while any(len(done) < n for done, n in zip(acknowledged, wanted)) and not any(b.done() for b in buyers):
        for conn in admins:
            least = sum(map(len, acknowledged))
            sold, booked = commit(conn, lambda: conn.execute(AUDIT).fetchone())
            if sold != booked or sold < least:
                wrong.append(f"{sold} sold and {booked} booked after {least} acknowledgments")
        time.sleep(0.1)


refs, acknowledged, wrong, stop = itertools.count(), ([], []), [], threading.Event()
new, rig.CLEAVE = rig.CLEAVE, os.environ["CLEAVE_OF_FORMAT_11"]
with cluster("shared,s1", nodes=1) as c, ThreadPoolExecutor(CLIENTS) as threads:
    routers, status = c.routers(), c.status()
    connect(routers[0]).execute(SCHEMA)
    c.split("box", "seats", "s1", finish=False)
    rig.CLEAVE = new
    for name in [m["name"] for m in status["movers"]] + ["coordinator-2", "router-2"]:
        c("dev", "stop", name, "--dir", c.dir)
        c.start(name)
    while c("status", "--check-members", check=False).returncode:
        time.sleep(0.2)
    admins, buyers = [connect(dsn) for dsn in routers], [threads.submit(buy, i % 2) for i in range(CLIENTS)]
    try:
        go_on()
        for admin, table in zip(admins, ("seats", "bookings")):
            commit(admin, lambda: admin.execute(f"ALTER TABLE {table} ADD note text"))
            go_on()
        c("reverse", "box")
        go_on()
    finally:
        stop.set()
    for buyer in buyers:
        buyer.result()
    assert connect(c.primary("shared")["dsn"]).execute("TABLE cleave.upgrade").fetchall(), "the upgrade has ended"
    bookings, free = admins[0].execute("SELECT ref, show, seen FROM bookings ORDER BY id").fetchall(), [STOCK, STOCK]
    for ref, show, seen in bookings:
        free[show] -= 1
        if seen not in (None, free[show]):
            wrong.append(f"checkout {ref} saw {seen}, and its id says {free[show]}")
    if sorted(b[0] for b in bookings) != sorted(acknowledged[0] + acknowledged[1]):
        wrong.append("the bookings are not those that were acknowledged")
    verdict(not wrong, f"expected nothing amiss in {len(bookings)} bookings, got {wrong[:5]}")
