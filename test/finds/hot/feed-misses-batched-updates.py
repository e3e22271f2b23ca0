#!/usr/bin/python3
"""A feed gets an event for each committed update, also of a hot row or of an order's own row, and if a direct client makes the publication in mid-sale."""
from crowd import SELL, STOCK, commit_together, heat, run
from rig import cluster, connect, verdict
from turns import until

SCHEMA = STOCK + """CREATE TABLE orders (id int PRIMARY KEY, state text); CREATE TABLE line (id int PRIMARY KEY, o int REFERENCES orders);
    CREATE TABLE bins (id int PRIMARY KEY, qty int) PARTITION BY LIST (id);
    CREATE TABLE bins_1 PARTITION OF bins FOR VALUES IN (1); CREATE TABLE bins_2 PARTITION OF bins DEFAULT; INSERT INTO bins VALUES (1, 0), (2, 0), (0, 0)"""
CHANGES = "SELECT data FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')"
ORDERS = 4


def sell() -> None:
    numbers = range(len(heard) * ORDERS, (len(heard) + 1) * ORDERS)
    commit_together(router, [[f"INSERT INTO orders VALUES ({n}, 'open')", SELL, f"INSERT INTO line VALUES ({n}, {n})",
                              f"UPDATE orders SET state = 'placed' WHERE id = {n}"] for n in numbers])
    heard.append("")


def is_batched() -> bool:
    sell()
    heard[-1] = "".join(chr(bytes(message)[0]) for message, in reader.execute(CHANGES))
    return heard[-1].count("B") < ORDERS


with cluster("shared", nodes=1, routers=1) as c:
    connect(c.primary("shared")["dsn"]).execute("ALTER SYSTEM SET wal_level = logical")
    c("dev", "stop", "shared-1", "--dir", c.dir)
    c("dev", "up", "--dir", c.dir)
    router, reader, heard = c.routers()[0], connect(c.primary("shared")["dsn"]), []
    connect(router).execute(SCHEMA)
    sell()
    sell()
    reader.execute("CREATE PUBLICATION p FOR TABLE stock WHERE (id = 1), orders, line; CREATE PUBLICATION q FOR TABLE bins_2")
    reader.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    until(is_batched, "nothing was batched")
    heat(router, "UPDATE bins SET qty = qty + 1 WHERE id = 0")
    run(router, ["BEGIN", "UPDATE bins SET qty = qty + 1 WHERE id = 1", "COMMIT"])
    bins = reader.execute("SELECT qty FROM bins WHERE id > 0 ORDER BY id").fetchall()
    verdict(all(events.count("U") == events.count("I") == 2 * ORDERS for events in heard[2:]) and bins == [(1,), (0,)], f"the feed had {heard[2:]}, and the bins {bins}")
