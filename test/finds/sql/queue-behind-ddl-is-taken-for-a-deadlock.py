#!/usr/bin/python3
"""A transaction that stands behind waiting DDL in one store is let past it, as in PostgreSQL, if the DDL waits for someone who waits
for that transaction in another store. And a lone delete of a parent gives way to a child's writer that updates it. The control keeps all tables in one store."""
import time
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

from pair import pair
from rig import CONTROL, answer, connect

CHILD = "a_lines" if CONTROL else "lines"
SCHEMA = f"""
CREATE TABLE a_orders (id int PRIMARY KEY);
CREATE TABLE {CHILD} ("order" int REFERENCES a_orders, n int);
INSERT INTO a_orders VALUES (1), (2);
INSERT INTO {CHILD} VALUES (1, 0);
"""


def play(dsn: str, first: str, waiter: str, then: str) -> Any:
    """Four transactions run `first`, another waits for them, DDL waits for that, and the four run `then` and commit."""
    writers = [connect(dsn) for _ in range(4)]
    for writer in writers:
        writer.execute(f"BEGIN; {first}")
    with ThreadPoolExecutor(6) as pool:
        running = []
        for sql in (waiter, "ALTER TABLE a_orders ALTER id SET DEFAULT 0"):
            running.append(pool.submit(answer, connect(dsn), sql))
            time.sleep(0.7)
        running += [pool.submit(lambda w: [answer(w, then), answer(w, "COMMIT")], w) for w in writers]
        return [r.result() for r in running]


def update_beside_delete(dsn: str) -> Any:
    writer = connect(dsn)
    writer.execute(f"BEGIN; INSERT INTO {CHILD} VALUES (2)")
    with ThreadPoolExecutor(1) as pool:
        deleted = pool.submit(answer, connect(dsn), "DELETE FROM a_orders WHERE id = 2")
        time.sleep(0.7)
        return [answer(writer, "UPDATE a_orders SET id = id WHERE id = 2"), answer(writer, "COMMIT"), deleted.result()]


def ends_beside_a_known_pid(dsn: str) -> bool:
    """That session's connection to the first store is listening for signals, and cannot show the store the cycle."""
    near, far, locker = (connect(dsn) for _ in range(3))
    near.execute(f"SELECT pg_backend_pid(); BEGIN; UPDATE {CHILD} SET n = 2")
    far.execute("BEGIN; UPDATE a_orders SET id = id WHERE id = 1")
    locker.execute("BEGIN")
    pool, running = ThreadPoolExecutor(3), []
    for conn, sql in ((locker, "LOCK a_orders IN SHARE MODE"), (near, "UPDATE a_orders SET id = id WHERE id = 2"), (far, f"UPDATE {CHILD} SET n = 3")):
        running.append(pool.submit(lambda c, s: [answer(c, s), answer(c, "COMMIT")], conn, sql))
        time.sleep(0.3)
    return not wait(running, 30).not_done


CASES = {
    "rows": (f"SELECT FROM {CHILD} FOR SHARE", f"BEGIN; SELECT FROM a_orders; UPDATE {CHILD} SET n = 1; COMMIT", "SELECT count(*) FROM a_orders"),
    "keys": (f"INSERT INTO {CHILD} VALUES (1)", "DELETE FROM a_orders WHERE id = 1", f"INSERT INTO {CHILD} VALUES (2)"),
}

with pair(SCHEMA, s2="") as p:
    for name, case in CASES.items():
        print(name)
        p.judge(name, play(p.dsns[1], *case), play(p.dsns[0], *case))
    p.judge("update beside delete", update_beside_delete(p.dsns[1]), update_beside_delete(p.dsns[0]))
    p.judge("a known pid", True, ends_beside_a_known_pid(p.dsns[0]))
    p.finish()
