#!/usr/bin/python3
"""While a join waits in another store, a direct pg_cancel_backend stops it if, and only if, its caller may signal that session.

The session's role has no connection to spare. A function's rights count, and not those of the role that logged in.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from pair import pair
from rig import answer, connect

SCHEMA = """CREATE TABLE cart (id int); CREATE TABLE a_order (id int);
    CREATE ROLE web LOGIN PASSWORD 'x' CONNECTION LIMIT 1; GRANT SELECT ON cart, a_order TO web;
    CREATE ROLE monitor LOGIN PASSWORD 'x' IN ROLE pg_monitor; CREATE ROLE operator LOGIN PASSWORD 'x' IN ROLE pg_signal_backend;
    CREATE FUNCTION stop(int) RETURNS boolean LANGUAGE sql SECURITY DEFINER RETURN pg_cancel_backend($1)"""
RUNS, STOPS = [(0,)], "ERROR 57014"
CALLS = [
    ("monitor", "SELECT pg_cancel_backend({})", "ERROR 42501", RUNS),
    ("monitor", "SELECT cleave.end_ear(ARRAY[{}, extract(epoch FROM statement_timestamp())])", "ERROR 23514", RUNS),
    ("monitor", "SELECT stop({})", [(True,)], STOPS),
    ("operator", "SELECT pg_cancel_backend({})", [(True,)], STOPS),
    ("operator", "SELECT pg_cancel_backend(-{})", [(False,)], RUNS),
    ("operator", "SELECT pg_terminate_backend({})", [(True,)], "ended"),
]

with pair(SCHEMA, s2="") as p, ThreadPoolExecutor(1) as pool, connect(p.cluster.primary("s1")["dsn"]) as locker:
    web = connect(p.dsns[0], user="web", password="x", options="-c lock_timeout=30s")
    [(pid,)] = answer(web, "SELECT pg_backend_pid()")
    for user, call, reply, outcome in CALLS:
        locker.execute("BEGIN; LOCK a_order")
        join = pool.submit(answer, web, "SELECT count(*) FROM cart, a_order")
        while not locker.execute("SELECT FROM pg_locks WHERE relation = 'a_order'::regclass AND waitstart < clock_timestamp() - interval '0.1 s'").rowcount:
            assert not join.done(), join.result()
            time.sleep(0.01)
        p.judge(f"{call} by {user}", reply, answer(connect(p.cluster.primary("shared")["dsn"], user=user, password="x"), call.format(pid)))
        if outcome == RUNS:
            locker.execute("ROLLBACK")
        got = join.result()
        p.judge(f"the join after {call} by {user}", outcome, "ended" if web.closed else got)
        locker.execute("ROLLBACK")
    p.finish()
