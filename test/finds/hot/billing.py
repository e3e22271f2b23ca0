"""A sale whose bills have a trigger. Their ids must show in the order of the hot rows, also while their primary, a coordinator and a router die."""
import contextlib
import random
import re
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

import psycopg
from crowd import STOCK, heat
from rig import answer, cluster, connect, verdict

SCHEMA = STOCK + """INSERT INTO stock VALUES (2, 1000000), (3, 1000000), (4, 1000000);
CREATE TABLE orders (id bigserial PRIMARY KEY);
CREATE TABLE bills (id bigserial PRIMARY KEY, "order" bigint NOT NULL REFERENCES orders, product int NOT NULL, number bigint);
CREATE TABLE bill_events (id bigserial PRIMARY KEY, bill bigint NOT NULL, product int NOT NULL);
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO bill_events (bill, product) VALUES (NEW.id, NEW.product); RETURN NULL; END $$;
CREATE TRIGGER announce AFTER INSERT ON bills FOR EACH ROW EXECUTE FUNCTION announce()"""
BILL = 'INSERT INTO bills ("order", product) VALUES (%s, %s), (%s, %s)'
GLIMPSE = "SELECT product, count(*), max(id) FROM bill_events GROUP BY 1"
placed: list[int] = []
errors: list[str] = []
glimpses: set[tuple[int, int, int]] = set()
stop = threading.Event()


def shop(dsn: str, bills: tuple[str, ...]) -> None:
    with connect(dsn) as conn:
        while not stop.is_set() and not conn.broken:
            a, b = sorted(random.sample((2, 3, 4), 2))
            try:
                with conn.transaction():
                    order = conn.execute("INSERT INTO orders DEFAULT VALUES RETURNING id").fetchall()[0][0]
                    for product in (a, b):
                        conn.execute("UPDATE stock SET qty = qty - 1 WHERE id = %s", [product])
                    conn.execute(random.choice(bills), [order, a, order, b])
                placed.append(order)
            except psycopg.Error as error:
                errors.append(error.sqlstate or "lost")


def watch(dsn: str) -> None:
    with contextlib.suppress(psycopg.OperationalError), connect(dsn) as conn:
        while not stop.wait(0.001):
            glimpses.update(conn.execute(GLIMPSE).fetchall())


def await_orders(n: int) -> None:
    goal = len(placed) + n
    deadline = time.monotonic() + 180
    while len(placed) < goal:
        assert time.monotonic() < deadline, f"the sale has stopped: {set(errors)}"
        time.sleep(0.01)


def play(more: str, *bills: str) -> NoReturn:
    """Takes more of the schema, and the statements by which an order may bill."""
    with cluster("shared,s1") as c, ThreadPoolExecutor(20) as pool:
        routers = c.routers()
        connect(routers[0]).execute(f"{SCHEMA}; {more}")
        c.split("g", "bill*", "s1")
        heat(routers[0])
        jobs = [pool.submit(shop, dsn, bills) for dsn in routers * 6] + [pool.submit(watch, c.primary("s1")["dsn"])]
        try:
            await_orders(300)
            pages = {k["name"]: urllib.request.urlopen(f"http://{k['http']}/metrics").read().decode() for k in c.status()["coordinators"]}
            batched = {name: float(re.findall(r"^cleave_hot_batch_parts_sum (\S+)", page, re.M)[0]) for name, page in pages.items()}
            print("batched", batched, "errors before any fault", errors)
            c.kill(c.primary("s1")["name"])
            await_orders(50)
            jobs.append(pool.submit(watch, c.primary("s1")["dsn"]))
            for name in (max(batched, key=batched.__getitem__), c.status()["routers"][1]["name"]):
                c.kill(name)
                await_orders(150)
        finally:
            stop.set()
        for job in jobs:
            job.result()
        conn = connect(routers[0])
        events = answer(conn, "SELECT product, id, bill FROM bill_events ORDER BY id")
        billed = [order for (order,) in answer(conn, 'SELECT "order" FROM bills')]
        wrong = {
            "too few were batched": sum(batched.values()) < 100,
            "ids showed out of order": [g for g in glimpses if sum(p == g[0] and i <= g[2] for p, i, _ in events) != g[1]][:3],
            "two sequences disagree": [p for p in (2, 3, 4) if (ids := [b for q, _, b in events if q == p]) != sorted(ids)],
            "numbers and ids disagree": answer(conn, "SELECT id FROM (SELECT id, number < lag(number) OVER (PARTITION BY product ORDER BY id) AS early "
                                               "FROM bills WHERE number IS NOT NULL) b WHERE early"),
            "orders were lost": set(placed) - set(billed),
            "stock and bills disagree": answer(conn, "SELECT 3000000 - sum(qty) - (SELECT count(*) FROM bills) FROM stock WHERE id > 1") != [(0,)],
            "other errors": set(errors) - {"40001", "08007", "lost"},
        }
        verdict(not any(wrong.values()), str({what: found for what, found in wrong.items() if found}))
