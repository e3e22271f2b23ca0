#!/usr/bin/python3
"""A large read that spans stores, and waits for a transaction that reloads or rewrites a table, reads the new rows.
The control lets the other transaction commit first."""
import threading
import time
from typing import Any

from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE a_prices (id int PRIMARY KEY, price int);
CREATE TABLE products (id int PRIMARY KEY);
INSERT INTO a_prices SELECT g, 1 FROM generate_series(1, 5000) g;
INSERT INTO products SELECT generate_series(1, 5000);
"""
REPORT = "SELECT count(*), sum(price) FROM products JOIN a_prices USING (id)"
CHANGES = ["TRUNCATE a_prices; INSERT INTO a_prices SELECT g, 2 FROM generate_series(1, 5000) g",
           "ALTER TABLE a_prices ADD COLUMN token uuid DEFAULT gen_random_uuid()"]


def race(dsn: str, change: str) -> Any:
    reader, loader = connect(dsn), connect(dsn)
    loader.execute("ANALYZE a_prices, products")
    for _ in range(2):  # the statement has been seen before, as in a running application
        reader.execute(REPORT)
    answers: list[Any] = []
    reading = threading.Thread(target=lambda: answers.append(answer(reader, REPORT)))
    loader.execute("BEGIN")
    loader.execute(change)
    if not CONTROL:
        reading.start()
        time.sleep(1)
    loader.execute("COMMIT")
    if CONTROL:
        reading.start()
    reading.join()
    return answer(reader, REPORT) if answers == ["ERROR 40001"] else answers[0]


with pair(SCHEMA, s2="") as p:
    for change in CHANGES:
        print(change)
        p.judge(change, race(p.dsns[1], change), race(p.dsns[0], change))
    p.finish()
