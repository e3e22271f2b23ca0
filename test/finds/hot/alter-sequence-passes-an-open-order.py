#!/usr/bin/python3
"""Whatever restarts a sequence waits for an open order that has drawn from it, or makes that order fail. Otherwise the order's id is given again."""
import itertools
import time
from concurrent.futures import wait

from crowd import FILLER, SELL, STOCK, Client, deferred, heat
from rig import cluster, connect, verdict

SCHEMA = STOCK + "CREATE TABLE orders (id serial); CREATE TABLE notes (id int)"
DRAW, RESTART = "SELECT nextval('orders_id_seq')", "ALTER SEQUENCE orders_id_seq RESTART"
ORDERS = {  # what each sends before and after the restart
    "asks first": ([DRAW], ["INSERT INTO orders VALUES (1)", SELL]),
    "asks, and turns holder": ([DRAW], ["INSERT INTO orders VALUES (1)", SELL, "SELECT qty FROM stock WHERE id = 1"]),
    "stores it in another store": ([DRAW], ["INSERT INTO notes VALUES (1)", SELL]),
    "is shown it": (["INSERT INTO orders DEFAULT VALUES RETURNING id", SELL], []),
    "is shown it, and has run": (["INSERT INTO orders DEFAULT VALUES RETURNING id", SELL, "SELECT count(*) FROM orders"], []),
}
RESTARTS = [f"DO $$ BEGIN EXECUTE '{RESTART}'; END $$", "TRUNCATE orders RESTART IDENTITY"]


def order(before: list[str], after: list[str], between: str) -> tuple[bool, object]:
    """Whether the other client's statement ended while the order was open, and the order's outcome."""
    for sql in ("BEGIN", FILLER):  # draws share a connection only in a rush
        wait([client(sql, 0) for client in crowd])
    for sql in ("BEGIN", *before):
        shopper(sql).result()
    wait([client("ROLLBACK", 0) for client in crowd])
    other = clerk(between, 0)
    while not other.done() and not store.execute("SELECT FROM pg_locks WHERE NOT granted AND locktype = 'relation'").rowcount:
        time.sleep(0.01)
    passed, outcome = other.done(), [shopper(sql).result() for sql in (*after, "COMMIT")][-1]
    assert not passed or not str(other.result()).startswith("ERROR")
    other.result()
    return passed, outcome


with cluster("shared,s1", nodes=1) as c:
    router, wrong = c.routers()[0], []
    connect(router).execute(SCHEMA)
    c.split("orders", "orders", "s1")
    shopper, clerk, store = Client(router), Client(c.routers()[1]), connect(c.primary("s1")["dsn"])
    crowd = [Client(router) for _ in range(16)]
    for (name, steps), restart in [*itertools.product(ORDERS.items(), RESTARTS), (("asks first", ORDERS["asks first"]), RESTART)]:
        heat(router)
        for _ in range(3):
            order(*steps, "SELECT 1")
        if (got := order(*steps, restart)) == (True, "COMMIT"):
            wrong.append((name, restart))
        print(name, restart, got, flush=True)
    clerk(f"DO $$ BEGIN PERFORM setval('orders_id_seq', 499), nextval('orders_id_seq'); {RESTART}; INSERT INTO orders VALUES (-lastval()); END $$").result()
    if clerk("SELECT id FROM orders WHERE id < 0").result() != [(-500,)]:
        wrong.append("the note of a restart has become lastval")
    assert deferred(c), "nothing was deferred"
    verdict(not wrong, f"these were passed and committed: {wrong}")
