#!/usr/bin/python3
"""A lone join of a moving group waits for a migration, then needs a cut, and then waits for two table locks. The control has no such locks."""
import time
from concurrent.futures import Future, ThreadPoolExecutor

from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE a_prices (id int PRIMARY KEY, price int);
CREATE TABLE products (id int PRIMARY KEY);
INSERT INTO a_prices VALUES (1, 1249);
INSERT INTO products VALUES (1);
"""
JOIN = "SELECT price FROM a_prices JOIN products USING (id) WHERE id = 1"


def await_waiters(n: int, unless: Future) -> None:
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline and not unless.done() and watcher.execute("SELECT count(*) FROM pg_locks WHERE relation = 'a_prices'::regclass AND NOT granted").fetchone()[0] < n:
        time.sleep(0.01)


with pair(SCHEMA, s2="") as p, ThreadPoolExecutor() as threads:
    p.cluster("group", "create", "products", "--owner", "shop", "--tables", "products")
    p.cluster("move", "products", "--to", "s1")
    migrator, watcher, *lockers = (connect(dsn) for dsn in (p.dsns[0], *3 * [p.cluster.primary("s1")["dsn"]]))
    p.ours.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {JOIN}; COMMIT")  # the router knows the statement, and has no plan for it alone
    migrator.execute("BEGIN; ALTER TABLE a_prices ENABLE ROW LEVEL SECURITY")
    joined = threads.submit(answer, p.ours, JOIN)
    await_waiters(1, joined)
    holder = migrator
    for locker in [] if CONTROL else lockers:
        locked = threads.submit(locker.execute, "BEGIN; LOCK a_prices")
        await_waiters(2, locked)
        holder.execute("COMMIT")
        locked.result()
        await_waiters(1, joined)
        holder = locker
    holder.execute("COMMIT")
    p.judge("the join", [(1249,)], joined.result())

    # This one sets a savepoint for its filters, which can fail, and then finds too many rows to do without a cut.
    large = "SELECT count(*) FROM a_prices JOIN products USING (id) WHERE price * 2 > 0 AND products.id * 2 > 0"
    p.ours.execute("ALTER TABLE a_prices DISABLE ROW LEVEL SECURITY")
    p.ours.execute("INSERT INTO a_prices SELECT i, i FROM generate_series(2, 3000) i; INSERT INTO products SELECT generate_series(2, 3000)")
    p.ours.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {large}; COMMIT")
    migrator.execute("BEGIN; ALTER TABLE a_prices ADD note text")
    joined = threads.submit(answer, p.ours, large)
    await_waiters(1, joined)
    migrator.execute("COMMIT")
    p.judge("the large join", [(3000,)], joined.result())
    p.finish()
