#!/usr/bin/python3
"""A feed gets the orders of a hot row in the order of their ids, also if a batch is late after its decision, and others finish it and those behind it."""
import os
import pathlib
import signal
import tempfile

from crowd import SELL, STOCK, Client, deferred, heat, run
from rig import cluster, connect, send, verdict
from turns import until

ORDER = ["BEGIN", SELL, "INSERT INTO orders DEFAULT VALUES"]
FEED = """SELECT convert_from(substr(data, 14), 'UTF8')::int
    FROM pg_logical_slot_peek_binary_changes('feed', NULL, NULL, 'proto_version', '1', 'publication_names', 'feed') WHERE get_byte(data, 0) = ascii('I')"""

with tempfile.TemporaryDirectory() as folder:
    os.environ["CLEAVE_CRASHPOINTS"], points = folder, pathlib.Path(folder)
    with cluster("shared,s1", nodes=1, routers=1) as c:
        c.configure("hot_rows: {merge_in_feeds: [orders]}")
        router, node = c.routers()[0], c.primary("s1")
        connect(node["dsn"]).execute("ALTER SYSTEM SET wal_level = logical")
        c("dev", "stop", node["name"], "--dir", c.dir)
        c.start(node["name"])
        connect(router).execute(STOCK + "CREATE TABLE orders (id serial PRIMARY KEY)")
        c.split("orders", "orders", "s1")
        first, reader = connect(c.primary("shared")["dsn"]), connect(node["dsn"])
        reader.execute("CREATE PUBLICATION feed FOR TABLE orders")
        reader.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")

        def left() -> int:
            return first.execute("SELECT qty FROM stock WHERE id = 1").fetchall()[0][0]

        most, shoppers = 0, [Client(router) for _ in range(8)]
        for attempt in range(8):
            heat(router)
            run(router, [*ORDER, "COMMIT"])
            for shopper in shoppers:
                for sql in ORDER:
                    shopper(sql)
            (points / "commit.decided").write_text("wait")
            commits = []
            for shopper in shoppers:  # each in a batch of its own
                before = left()
                commits.append(shopper("COMMIT", 0))
                until(lambda: left() < before, "an order was not decided")
            most = max(most, reader.execute("SELECT count(*) FROM pg_prepared_xacts").fetchall()[0][0])
            run(router, ["SELECT count(*) FROM orders"])  # its barrier finishes them
            for hit in points.glob("commit.decided.*"):
                send([int(hit.suffix[1:])], signal.SIGCONT)
                hit.unlink()
            assert [commit.result() for commit in commits] == ["COMMIT"] * len(shoppers)
            if attempt >= 2 and most > 1:
                break
        assert deferred(c) and most > 1, "no batch was decided behind a late one"
        ids = [n for n, in reader.execute(FEED)]
        verdict(ids == [n for n, in reader.execute("SELECT id FROM orders ORDER BY 1")], f"with up to {most} batches prepared, the feed has got {ids}")
