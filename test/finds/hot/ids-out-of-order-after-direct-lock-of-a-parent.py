#!/usr/bin/python3
"""Ids that are drawn under a hot row's lock show in order, also if a direct connection takes that lock in a table that a key refers to.

The key's checks leave the same trace in the row, and wipe out a rival's. They fail no order.
"""
from collections.abc import Callable
from concurrent.futures import wait
from typing import Any

from crowd import STOCK, Client, deferred, heat, run
from rig import CONTROL, cluster, connect, verdict

SCHEMA = STOCK + """INSERT INTO stock SELECT generate_series(2, 40), 1000;
CREATE TABLE coupons (LIKE stock INCLUDING ALL); INSERT INTO coupons TABLE stock;
CREATE TABLE carts (id serial, product int REFERENCES stock, coupon int REFERENCES coupons);
CREATE TABLE events (id bigserial PRIMARY KEY, seen boolean);
CREATE TABLE notes (id bigint PRIMARY KEY DEFAULT nextval('events_id_seq'));
CREATE TABLE lines (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
CREATE TABLE log (id bigserial PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE log_1 PARTITION OF log DEFAULT;
CREATE VIEW ids AS SELECT id, 'events' AS series FROM events UNION ALL SELECT id, 'events' FROM notes
    UNION ALL SELECT id, 'lines' FROM lines UNION ALL SELECT id, 'log' FROM log;
CREATE FUNCTION rival(n int, pause float) RETURNS void LANGUAGE plpgsql AS $$
    BEGIN PERFORM pg_sleep(pause); PERFORM FROM coupons WHERE id = n FOR UPDATE; INSERT INTO events DEFAULT VALUES; END $$"""
LOCK, EVENT, CART = "SELECT FROM {table} WHERE id = {n} FOR UPDATE; ", "INSERT INTO events DEFAULT VALUES", "INSERT INTO carts (product) VALUES ({n})"
rows = iter(range(1, 40))


def play(*meanwhile: tuple[Callable[..., Any], str], earlier: str = "", then: str = "SELECT", table: str = "stock", into: str = "events") -> tuple[int, Any]:
    """Plays an order for a new row. Returns how many ids a reader that pages by them has missed, and the answer to its COMMIT."""
    names = {"table": table, "n": next(rows)}
    rivals = [other(earlier.format(**names), 0.1)] if earlier else []
    for sql in ("BEGIN", "UPDATE stock SET qty = qty - 1 WHERE id = 40", "UPDATE {table} SET qty = qty - 1 WHERE id = {n}", f"INSERT INTO {into} DEFAULT VALUES RETURNING id"):
        shopper(sql.format(**names)).result()
    wait(rivals, 3)
    rivals += [client(sql.format(**names), 0.5) for client, sql in meanwhile]
    series = f"SELECT id FROM ids WHERE series = '{into}'"
    seen = reader(series).result()
    outcome = [shopper(sql).result() for sql in (then, "COMMIT")][-1]
    wait(filter(None, rivals))
    seen += reader(f"{series} AND id > {max(seen, default=[0])[0]}").result()
    return len(set(reader(series).result()) - set(seen)), outcome


def visitor(sql: str, _: float) -> None:
    run(direct, [sql])


with cluster("shared", nodes=1) as c:
    routers, direct = c.routers(), c.primary("shared")["dsn"]
    connect(routers[0]).execute(SCHEMA)
    shopper, reader, other, outsider = Client(routers[0]), Client(routers[0]), Client(routers[1]), Client(direct)
    rivals: dict[str, Callable[[], tuple[int, Any]]] = {
        "a direct client": lambda: play((outsider, LOCK + EVENT)),
        "one whose trace a cart overwrites": lambda: play((outsider, LOCK + EVENT), (other, CART)),
        "one that comes and goes": lambda: play((visitor, LOCK + EVENT)),
        "a weaker lock": lambda: play((outsider, "SELECT FROM stock WHERE id = {n} FOR SHARE; " + EVENT)),
        "an upsert": lambda: play((outsider, "INSERT INTO stock VALUES ({n}, 0) ON CONFLICT (id) DO UPDATE SET qty = 0 WHERE false; " + EVENT)),
        "one statement": lambda: play((outsider, "INSERT INTO events SELECT nextval('events_id_seq') FROM (SELECT FROM stock WHERE id = {n} FOR NO KEY UPDATE) s")),
        "a replica's session": lambda: play((visitor, "SET session_replication_role = replica; " + LOCK + EVENT)),
        "an update that draws": lambda: play((outsider, LOCK + "UPDATE events SET id = DEFAULT WHERE id = 1")),
        "a router's dynamic SQL": lambda: play((other, "DO $$ BEGIN EXECUTE 'SELECT FROM stock WHERE id = {n} FOR ' || 'UPDATE'; " + EVENT + "; END $$")),
        "another table of the sequence": lambda: play((outsider, LOCK + "INSERT INTO notes DEFAULT VALUES")),
        "an identity column": lambda: play((outsider, LOCK + "INSERT INTO lines DEFAULT VALUES"), into="lines"),
        "a partition": lambda: play((outsider, LOCK + "INSERT INTO log_1 DEFAULT VALUES"), into="log"),
        "a router's statement that is older than the table's first order": lambda: play(earlier="SELECT rival({n}, 1.5)", table="coupons"),
        "a router that sees no crowd": lambda: play((other, LOCK + EVENT), table="coupons"),
        "an order which then reads": lambda: play((outsider, LOCK + EVENT), then="SELECT qty FROM stock WHERE id = 0"),
    }
    bystanders: dict[str, Callable[[], tuple[int, Any]]] = {
        "a cart, a router's insert and a direct query": lambda: play((other, CART), (other, EVENT), (visitor, "SELECT count(*) FROM stock")),
        "a direct client's cart": lambda: play((outsider, CART)),
        "a cart and a direct update": lambda: play((other, CART), (outsider, "UPDATE events SET seen = true")),
        "a direct insert under no lock": lambda: play((outsider, EVENT)),
    }
    wrong = []
    for name, case in (bystanders | rivals).items():  # the last wastes a ticket, so its kind gets no more
        if not CONTROL:
            heat(routers[0])
        before, (missed, outcome) = deferred(c), case()
        print(f"{name}: {deferred(c) - before} statements deferred, {missed} ids missed, and the order got {outcome}", flush=True)
        assert CONTROL or deferred(c) - before >= 3, "the order was not deferred"
        if missed if name in rivals else outcome != "COMMIT":
            wrong.append(name)
    if outsider(EVENT + " RETURNING id").result() != outsider("SELECT lastval()").result():
        wrong.append("a direct insert, whose lastval is another")
    unmarked = """SELECT count(*) FROM pg_stat_activity a WHERE application_name = 'cleave batch' AND query <> '' AND state = 'idle'
        AND NOT EXISTS (SELECT FROM pg_locks WHERE pid = a.pid AND locktype = 'advisory')"""
    if outsider(unmarked).result() != [(0,)]:
        wrong.append("a batch that failed, whose connection now passes for a direct client's")
    verdict(not wrong, f"ids were out of order, or an order failed, after {wrong}")
