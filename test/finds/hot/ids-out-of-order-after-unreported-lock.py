#!/usr/bin/python3
"""Ids that are drawn under a hot row's lock show in order, also if no router can report that lock in time: it is a direct client's,
a deferred trigger's or a committing procedure's, or its router has not heard of the table.
"""
import time
from collections.abc import Callable
from concurrent.futures import wait
from typing import Any

from crowd import Client, deferred, heat, run
from outbox import SCHEMA
from psycopg.conninfo import make_conninfo
from rig import cluster, connect, verdict

EVENT = "INSERT INTO events DEFAULT VALUES"
SELL, RIVAL = "UPDATE {table} SET qty = qty - 1 WHERE id = {n}", "SELECT FROM {table} WHERE id = {n} FOR UPDATE; " + EVENT
CODE = f"""INSERT INTO stock SELECT generate_series(2, 30), 1000; CREATE TABLE coupons (LIKE stock INCLUDING ALL); INSERT INTO coupons TABLE stock;
CREATE TABLE plain (n int); CREATE TABLE dynamic (n int);
CREATE FUNCTION plain() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN PERFORM pg_sleep(1); PERFORM FROM stock WHERE id = NEW.n FOR UPDATE; {EVENT}; RETURN NULL; END $$;
CREATE FUNCTION dynamic() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN EXECUTE 'SELECT FROM stock WHERE id = $1 FOR UPDATE' USING NEW.n; {EVENT}; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER t AFTER INSERT ON plain INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION plain();
CREATE CONSTRAINT TRIGGER t AFTER INSERT ON dynamic INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION dynamic();
CREATE PROCEDURE rival(n int, pause float) LANGUAGE plpgsql AS $$
    BEGIN PERFORM pg_sleep(pause); PERFORM FROM stock WHERE id = n FOR UPDATE; {EVENT}; COMMIT; PERFORM pg_sleep(1); END $$"""
rows = iter(range(1, 30))


def play(*meanwhile: tuple[Callable[..., Any], str], earlier: str = "", then: str = "SELECT", table: str = "stock", patience: float = 3) -> tuple[int, Any]:
    """Plays an order for a new row. Returns how many events a reader that pages by id has missed, and the answer to its COMMIT."""
    names = {"table": table, "n": next(rows)}
    rivals = [other(earlier.format(**names), 0.2)] if earlier else []
    for sql in ("BEGIN", "UPDATE stock SET qty = qty - 1 WHERE id = 30", SELL.format(**names), EVENT + " RETURNING id"):
        shopper(sql).result()
    wait(rivals, patience)
    rivals += [client(sql.format(**names), patience) for client, sql in meanwhile]
    seen = reader("SELECT id FROM events ORDER BY id").result()
    outcome = [shopper(sql).result() for sql in (then, "COMMIT")][-1]
    wait(filter(None, rivals))
    seen += reader(f"SELECT id FROM events WHERE id > {seen[-1][0]}").result()
    return reader("SELECT count(*) FROM events").result()[0][0] - len(seen), outcome


def visitor(sql: str, _: float) -> None:
    run(direct, [sql])


with cluster("shared", nodes=1) as c:
    routers, direct = c.routers(), c.primary("shared")["dsn"]
    connect(routers[0]).execute(SCHEMA + CODE)
    shopper, reader, other, outsider, wrong = Client(routers[0]), Client(routers[0]), Client(routers[1]), Client(direct), []
    worker = Client(make_conninfo(direct, application_name="pg_dump"))
    other(RIVAL.format(table="coupons", n=0)).result()
    heat(routers[0])
    time.sleep(0.5)  # until then any stranger's lock would count
    whole = 0
    for name, case in {
        "a direct client": lambda: play((outsider, RIVAL)),
        "one that, like a background worker, is not counted among the direct clients": lambda: play((worker, RIVAL)),
        "one that comes and goes": lambda: play((visitor, RIVAL)),
        "one whose trace another order overwrites": lambda: play((outsider, RIVAL), (other, SELL)),
        "a deferred trigger": lambda: play(earlier="INSERT INTO plain VALUES ({n})"),
        "its dynamic SQL": lambda: play((other, "INSERT INTO dynamic VALUES ({n})")),
        "a procedure": lambda: play((other, "CALL rival({n}, 0)"), patience=0.5),
        "one that began earlier": lambda: play(earlier="CALL rival({n}, 0.6)", patience=0.8),
        "a router that has not heard": lambda: play((other, RIVAL), table="coupons"),
        "a direct client that passes an order which then reads": lambda: play((outsider, RIVAL), then="SELECT qty FROM stock WHERE id = 0"),
    }.items():
        heat(routers[0])
        before, (missed, outcome) = deferred(c), case()
        print(f"{name}: {deferred(c) - before} statements deferred, {missed} events missed, and the order got {outcome}", flush=True)
        whole += deferred(c) - before >= 3
        if missed:
            wrong.append(name)
    assert whole, "no order was deferred"
    verdict(not wrong, f"ids were out of order after {wrong}")
