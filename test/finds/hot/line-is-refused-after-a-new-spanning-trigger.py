#!/usr/bin/python3
"""While updates wait in a hot row's line, their table gets a trigger that writes another store. Those that still wait get 0A000, which no client
retries, although the same update works when it is sent again. On one PostgreSQL all succeed. CONTROL=1 has the trigger write the same store.

Cause: session.dispatch (internal/router/front/program.go) has found no spanning trigger before the wait, and Deferral.replan gives the statement
its new plan without going back there.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from crowd import SELL, STOCK, Client, heat
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = STOCK + f"""
CREATE TABLE far (qty int);
CREATE TABLE near (qty int);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO {'near' if CONTROL else 'far'} VALUES (NEW.qty); RETURN NULL; END $$;
"""
CLIENTS = 8


def sell(conn) -> object:
    answer(conn, "BEGIN")
    got = answer(conn, SELL + " RETURNING id")
    time.sleep(0.4)
    answer(conn, "COMMIT")
    return got


with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(CLIENTS) as pool:
    dsn = c.routers()[0]
    connect(dsn).execute(SCHEMA)
    c.split("far", "far", "s1")
    clients, migration = [connect(dsn) for _ in range(CLIENTS)], Client(dsn)
    heat(dsn)
    line = pool.map(sell, clients)
    time.sleep(0.2)
    made = migration("CREATE TRIGGER note AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION note()").result()
    got = list(line)
    verdict("ERROR 0A000" not in got, f"{made}; the line got {got}, and a later update {sell(clients[0])}")
