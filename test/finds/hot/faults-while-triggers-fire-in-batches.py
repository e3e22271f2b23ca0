#!/usr/bin/python3
"""A ledger that batches fill has each acknowledged order once, in its row's order and with its own setting and time, through a flip and the loss of the coordinators and a primary."""
import itertools
import threading
import time

import psycopg
from crowd import deferred
from rig import cluster, connect, verdict
from turns import until

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, sold int NOT NULL); INSERT INTO stock VALUES (1, 0);
    CREATE TABLE ledger (id bigserial PRIMARY KEY, sold int, buyer int, at timestamptz DEFAULT now());
    CREATE TABLE sales (buyer int, at timestamptz DEFAULT now());
    CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN INSERT INTO ledger (sold, buyer) VALUES (NEW.sold, current_setting('app.buyer')::int); RETURN NULL; END $$;
    CREATE TRIGGER log AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION log()"""


def shop(dsn: str) -> None:
    while not done.is_set():
        try:
            with connect(dsn) as conn:
                while not done.is_set():
                    buyer = next(buyers)
                    for sql in ("BEGIN", f"SET LOCAL app.buyer = {buyer}", "UPDATE stock SET sold = sold + 1 WHERE id = 1", f"INSERT INTO sales VALUES ({buyer})", "COMMIT"):
                        conn.execute(sql)
                    placed.append(buyer)
        except psycopg.Error as error:
            if (error.sqlstate or "08")[:2] not in ("08", "40", "57"):
                errors.add(str(error))
            time.sleep(0.02)


def goes_on() -> None:
    orders, put_off = len(placed), deferred(c)
    until(lambda: len(placed) > orders + 60 and deferred(c) > put_off + 60, "orders are no longer batched")


done, buyers, placed, errors = threading.Event(), itertools.count(), [], set()
with cluster("shared,s1", nodes=3, routers=1) as c:
    connect(c.routers()[0]).execute(SCHEMA)
    shoppers = [threading.Thread(target=shop, args=c.routers(), daemon=True) for _ in range(8)]
    for shopper in shoppers:
        shopper.start()
    goes_on()
    c.split("inventory", "stock,ledger", "s1")
    for names in ([m["name"] for m in c.status()["coordinators"]], [c.primary("s1")["name"]]):
        goes_on()
        for name in names:
            c.kill(name)
        for name in names:
            c.start(name)
    goes_on()
    done.set()
    for shopper in shoppers:
        shopper.join()
    db = connect(c.routers()[0])
    ledger, sales = db.execute("SELECT sold, buyer, at FROM ledger ORDER BY id").fetchall(), db.execute("TABLE sales").fetchall()
    in_order = [row[:1] for row in ledger] == db.execute("SELECT generate_series(1, sold) FROM stock").fetchall()
    verdict(in_order and sorted(row[1:] for row in ledger) == sorted(sales) and set(placed) <= dict(sales).keys() and len(dict(sales)) == len(sales) and not errors,
            f"{len(placed)} orders were acknowledged, {len(sales)} stored and {len(ledger)} logged, in order: {in_order} {errors or ''}")
