#!/usr/bin/python3
"""A flip does not wait for those who only select from a sequence. They get its true value all the same, and never see it used up: in a transaction that
outlasts the flip, in a statement that it overtakes, and beside flips to and fro. CONTROL=1 leaves the flips out.
"""
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from common import until
from rig import CONTROL, answer, cluster, connect, send, verdict

VALUE = "SELECT last_value FROM t_id_seq"


def turn(*argv: str) -> None:
    if not CONTROL:
        c(*argv)


def sleepers() -> list[int]:
    return [pid for pid, in direct.execute("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%t_id_seq%'")]


def watch(in_block: bool) -> set[str]:
    conn, seen = connect(dsn), set()
    while not (seen and ended.is_set()):
        if in_block:
            conn.execute("BEGIN; SELECT 1")
        seen.add(str(answer(conn, VALUE)))
        if in_block:
            conn.execute("COMMIT")
    return seen


ended = threading.Event()
with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(2) as pool:
    db, reader = connect(dsn := c.routers()[0]), connect(dsn)
    db.execute("CREATE TABLE t (id serial); INSERT INTO t DEFAULT VALUES")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")

    direct = connect(c.primary("shared")["dsn"])
    while True:  # until its backend is stopped before it has read
        slow = pool.submit(answer, reader, f"SELECT ({VALUE}) FROM pg_sleep(2)")
        assert until(lambda: slow.done() or sleepers(), 60)
        send(stopped := sleepers(), signal.SIGSTOP)
        c.paused += stopped
        if stopped and sleepers() == stopped:
            break
        c.resume()
        slow.result()
    try:
        turn("flip", "g")
    finally:
        c.resume()
    got = {"overtaken": slow.result()}
    turn("reverse", "g")

    reader.execute("BEGIN")
    got["before"] = answer(reader, VALUE)
    turn("flip", "g")
    db.execute("INSERT INTO t DEFAULT VALUES")
    got["after"], got["drawn"] = answer(reader, VALUE), answer(reader, "SELECT nextval('t_id_seq')")
    reader.execute("COMMIT")

    watchers = [pool.submit(watch, in_block) for in_block in (False, True)]
    try:
        for _ in range(2):
            turn("reverse", "g"), turn("flip", "g")
    finally:
        ended.set()
    got["beside flips"] = set().union(*(w.result() for w in watchers))
    right = {"overtaken": [(1,)], "before": [(1,)], "after": [(2,)], "drawn": [(3,)], "beside flips": {"[(3,)]"}}
    verdict(got == right, f"expected {right}, got {got}")
