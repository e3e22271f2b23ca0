#!/usr/bin/python3
"""A migration waits for a transaction that has read its table. That then sends joins which are new to the router, also prepared and
through a view, and neither fails. The control sends the migration afterwards.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE products (id int PRIMARY KEY);
CREATE TABLE a_prices (id int PRIMARY KEY);
CREATE TABLE b_stock (id int PRIMARY KEY);
CREATE VIEW offers AS SELECT id FROM products JOIN a_prices USING (id) JOIN b_stock USING (id);
INSERT INTO products VALUES (1);
INSERT INTO a_prices VALUES (1);
INSERT INTO b_stock VALUES (1);
CREATE ROLE clerk; GRANT SELECT ON ALL TABLES IN SCHEMA public TO clerk;
"""
OWNERS = {"products": "shared", "a_prices": "s1", "b_stock": "s2"}
SOURCES = [f"{one} JOIN {other} USING (id)" for one in OWNERS for other in OWNERS if one != other] + ["offers"]

with pair(SCHEMA) as p, ThreadPoolExecutor(1) as thread:
    client = connect(p.dsns[0], prepare_threshold=None)
    for n, (table, owner) in enumerate([*OWNERS.items()] * 2):
        direct, ddl = connect(p.cluster.primary(owner)["dsn"]), f"ALTER TABLE {table} ADD c{n} int"
        client.execute(f"BEGIN; SELECT FROM {table}" + "; SET LOCAL ROLE clerk" * (n % 2), prepare=False)
        client.prepare_threshold = None if n < 3 else 0
        migration = thread.submit(answer, p.ours, "SELECT 1" if CONTROL else ddl)
        while not (migration.done() or answer(direct, f"SELECT 1 FROM pg_locks WHERE relation = '{table}'::regclass AND NOT granted")):
            time.sleep(0.01)
        got = [answer(client, f"SELECT id FROM {source} WHERE id = %s", (1,)) for source in SOURCES]
        client.execute("COMMIT")
        p.judge(f"the joins beside {ddl}", [[(1,)]] * len(SOURCES), got)
        p.judge(ddl, "ALTER TABLE", answer(p.ours, ddl) if migration.result() and CONTROL else migration.result())
    p.finish()
