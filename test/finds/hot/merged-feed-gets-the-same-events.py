#!/usr/bin/python3
"""A published table under hot_rows.merge_in_feeds is batched. Its reader must get the events that one PostgreSQL sends, byte for byte and in
the same order, and never a part of a transaction. Clients must get the same answers too, also where a publication refuses their update.

Each case runs before and after the orders' tables move to a store of their own. CONTROL=1 leaves the setting out.
"""
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from crowd import SELL, STOCK, commit_together, heat, run
from rig import CONTROL, Cluster, cluster, connect, plain, verdict

SCHEMA = STOCK + """INSERT INTO stock VALUES (2, 1000);
    CREATE TABLE holds (id serial PRIMARY KEY, stock int REFERENCES stock, note text);
    CREATE TABLE orders (id int PRIMARY KEY, state text DEFAULT 'new');
    CREATE TABLE lines (order_id int REFERENCES orders, no int, PRIMARY KEY (order_id, no));
    CREATE TABLE notes (order_id int, hold int);
    CREATE TABLE nameless (id int NOT NULL UNIQUE, n int); INSERT INTO nameless VALUES (1, 0);
    CREATE TABLE filtered (id int PRIMARY KEY, n int); INSERT INTO filtered VALUES (1, 0);
    CREATE TABLE versioned (id int PRIMARY KEY, n int, version int); INSERT INTO versioned VALUES (1, 0, 0);
    CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version := OLD.version + 1; RETURN NEW; END';
    CREATE TRIGGER bump BEFORE UPDATE ON versioned FOR EACH ROW EXECUTE FUNCTION bump();
    ALTER TABLE stock REPLICA IDENTITY FULL"""
PUBLISHED = {"shared": "stock, holds, nameless, versioned, filtered WHERE (n >= 0)", "s1": "orders, lines, notes"}
ORDER, LINES, HOLD = "INSERT INTO orders VALUES (#)", "INSERT INTO lines VALUES (#, 1), (#, 2)", "INSERT INTO holds (stock, note) VALUES (1, '#')"
SELL_OTHER = "UPDATE stock SET qty = qty - 2 WHERE id = 2"
CHECKOUT = [ORDER, SELL, HOLD, LINES, SELL_OTHER, "INSERT INTO notes VALUES (#)", SELL]
CASES = {
    "a checkout": CHECKOUT,
    "an update that misses": [SELL, HOLD, SELL_OTHER + " AND qty < 0", ORDER],
    "an update of its own row": [ORDER, SELL, "UPDATE orders SET state = 'paid' WHERE id = #", LINES],
    "a read that makes it a holder": [SELL, ORDER, HOLD, SELL_OTHER, LINES, "SELECT qty FROM stock WHERE id = 1"],
    "an insert that is not deferred": [ORDER, SELL, HOLD, "INSERT INTO notes SELECT #", LINES],
    "a holder's insert": ["SELECT FROM stock WHERE id = 1 FOR UPDATE", HOLD, SELL],
    "a savepoint": [ORDER, SELL, "SAVEPOINT s", LINES, "ROLLBACK TO s", HOLD],
    "a message": [SELL, HOLD, "SELECT FROM pg_logical_emit_message(true, 'order', '#')", SELL_OTHER],
    "a trigger": [SELL, "UPDATE versioned SET n = n + 1 WHERE id = 1", HOLD],
    "no replica identity": [SELL, "UPDATE nameless SET n = n + 1 WHERE id = 1"],
    "a row filter": [SELL, "UPDATE filtered SET n = n + 1 WHERE id = 1"],
}
Event = tuple[str, bytes]


class Feed:
    """Reads one store's publication, in a slot that is named after it."""

    def __init__(self, dsn: str, name: str, tables: str) -> None:
        self.conn, self.name = connect(dsn), name
        self.conn.execute(f"CREATE PUBLICATION {name} FOR TABLE {tables}")
        self.conn.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput', true)", [name])

    def read(self) -> list[list[Event]]:
        """The events of each transaction since the last call, with tables' names in place of their OIDs."""
        names = dict(self.conn.execute("SELECT oidsend(oid), relname FROM pg_class").fetchall())
        found: list[list[Event]] = []
        for data, in self.conn.execute("""SELECT data FROM pg_logical_slot_get_binary_changes(
                %(name)s::text::name, NULL, NULL, 'proto_version', '1', 'publication_names', %(name)s, 'messages', 'true')""", {"name": self.name}):
            if data[:1] == b"B":
                found.append([])
            elif data[:1] in b"IUD":
                found[-1].append((names[data[1:5]], data[:1] + data[5:]))
            elif data[:1] == b"M" and data[10:].startswith(b"order\0") and self.name != "s1":
                found[-1].append(("message", data[10:]))
        return [events for events in found if events]

    def drop(self) -> None:
        self.conn.execute(f"DROP PUBLICATION {self.name}")
        self.conn.close()


def numbered(statements: Sequence[str], number: int) -> list[str]:
    return [sql.replace("#", str(number)) for sql in statements]


def play(dsn: str, feeds: Sequence[Feed], orders: Sequence[Sequence[str]]) -> tuple[list[Any], list[list[list[Event]]]]:
    return [run(dsn, ["BEGIN", *order, "COMMIT"]) for order in orders], [feed.read() for feed in feeds]


def warm(dsn: str, feeds: Sequence[Feed]) -> None:
    heat(dsn)
    for feed in feeds:
        feed.read()


def differences(c: Cluster, reference: str, publications: dict[str, str], first: int) -> list[str]:
    router, wrong = c.routers()[0], []
    ours = [Feed(c.primary(store)["dsn"], store, tables) for store, tables in publications.items()]
    theirs = [Feed(reference, store, tables) for store, tables in publications.items()]
    for number, (name, case) in enumerate(CASES.items(), first):
        warm(router, ours)
        got, expected = play(router, ours, [numbered(case, number)]), play(reference, theirs, [numbered(case, number)])
        if got != expected:
            wrong.append(name)
            print(f"{name}\n  expected {expected}\n  got      {got}")

    for start in () if CONTROL else range(first + 20, first + 100, 5):  # until some have shared a batch
        commit_together(router, [numbered(CHECKOUT, number) for number in range(start, start + 5)])
        merged = [[events for events in feed.read() if any(table != "stock" for table, _ in events)] for feed in ours]
        order = [int(note) for note, in connect(router).execute("SELECT note FROM holds WHERE note::int >= %s ORDER BY id", [start])]
        _, alone = play(reference, theirs, [numbered(CHECKOUT, number) for number in order])
        for batches, lone in zip(merged, alone):
            if sum(batches, []) != sum(lone, []) or any(len(events) % len(lone[0]) for events in batches):
                wrong.append("a batch")
                print(f"a batch\n  expected {lone}\n  got      {batches}")
        if all(len(batches) < len(order) for batches in merged):
            break
    else:
        assert CONTROL, "no orders have shared a batch"
    for feed in ours + theirs:
        feed.drop()
    return wrong


with cluster("shared,s1", nodes=1, routers=1) as c, plain(settings="-c wal_level=logical") as reference:
    if not CONTROL:
        c.configure("hot_rows: {merge_in_feeds: ['*']}")
    nodes = [c.primary(store) for store in PUBLISHED]
    for node in nodes:
        connect(node["dsn"]).execute("ALTER SYSTEM SET wal_level = logical")
        c("dev", "stop", node["name"], "--dir", c.dir)
    with ThreadPoolExecutor() as pool:
        list(pool.map(c.start, [node["name"] for node in nodes]))
    for dsn in (c.routers()[0], reference):
        connect(dsn).execute(SCHEMA)
    wrong = differences(c, reference, {"shared": ", ".join(PUBLISHED.values())}, 100)
    c.split("orders", "orders,lines,notes", "s1")
    wrong += differences(c, reference, PUBLISHED, 200)
    verdict(not wrong, f"{len(wrong)} cases differ from one PostgreSQL {wrong}")
