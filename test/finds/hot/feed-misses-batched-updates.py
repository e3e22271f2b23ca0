#!/usr/bin/python3
"""A feed gets each order as a transaction of its own, with its statements' events in order, also if a direct client makes the publication in mid-sale."""
from concurrent.futures import ThreadPoolExecutor

from crowd import SELL, STOCK, commit_together, heat, run
from rig import cluster, connect, verdict

SCHEMA = STOCK + """CREATE TABLE orders (id int PRIMARY KEY, state text); CREATE TABLE line (id int PRIMARY KEY, o int REFERENCES orders);
    CREATE TABLE bins (id int PRIMARY KEY, qty int) PARTITION BY LIST (id);
    CREATE TABLE bins_1 PARTITION OF bins FOR VALUES IN (1); CREATE TABLE bins_2 PARTITION OF bins DEFAULT; INSERT INTO bins VALUES (1, 0), (2, 0), (0, 0)"""
CHANGES = "SELECT data FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')"
ORDERS = 4


def order(n: int) -> list[str]:
    return [f"INSERT INTO orders VALUES ({n}, 'open')", SELL, f"INSERT INTO line VALUES ({n}, {n})", f"UPDATE orders SET state = 'placed' WHERE id = {n}"]


def sell(turn: int) -> None:
    commit_together(router, [order(n) for n in range(turn * ORDERS, (turn + 1) * ORDERS)])


with cluster("shared", nodes=1, routers=1) as c:
    connect(c.primary("shared")["dsn"]).execute("ALTER SYSTEM SET wal_level = logical")
    c("dev", "stop", "shared-1", "--dir", c.dir)
    c("dev", "up", "--dir", c.dir)
    router, reader = c.routers()[0], connect(c.primary("shared")["dsn"])
    connect(router).execute(SCHEMA)
    sell(0)
    sell(1)
    reader.execute("CREATE PUBLICATION p FOR TABLE stock WHERE (id = 1), orders, line; CREATE PUBLICATION q FOR TABLE bins_2")
    reader.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    heat(router)
    with ThreadPoolExecutor(ORDERS) as pool:
        list(pool.map(lambda n: run(router, ["BEGIN", *order(n), "COMMIT"]), range(100, 100 + 5 * ORDERS)))
    events = "".join(chr(bytes(message)[0]) for message, in reader.execute(CHANGES)).replace("R", "").replace("BC", "")
    reader.execute("DROP PUBLICATION p")
    connect(router).execute("COMMENT ON TABLE stock IS 'has no feed'")
    sell(2)
    reader.execute("SELECT pg_create_logical_replication_slot('all', 'test_decoding')")
    heat(router)
    run(router, ["BEGIN", *order(200), "COMMIT"])
    decoded = "".join(line.split()[2][0] for line, in reader.execute("SELECT data FROM pg_logical_slot_get_changes('all', NULL, NULL) WHERE data ^@ 'table public'"))
    heat(router, "UPDATE bins SET qty = qty + 1 WHERE id = 0")
    run(router, ["BEGIN", "UPDATE bins SET qty = qty + 1 WHERE id = 1", "COMMIT"])
    bins = reader.execute("SELECT qty FROM bins WHERE id > 0 ORDER BY id").fetchall()
    verdict(events == "BIUIUC" * 5 * ORDERS and decoded.endswith("IUIU") and bins == [(1,), (0,)], f"the feeds had {events} and {decoded}, and the bins {bins}")
