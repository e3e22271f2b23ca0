#!/usr/bin/python3
"""A statement that spans stores and waits for a migration goes by the columns' new types. The control lets the migration commit first."""
import threading
import time
from typing import Any

from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE a_prices (id int PRIMARY KEY, code varchar(3), price numeric(8, 0));
CREATE TABLE products (id int PRIMARY KEY);
CREATE TABLE quotes (code text, price numeric);
INSERT INTO a_prices VALUES (1, 'A17', 1249);
INSERT INTO products VALUES (1);
"""
JOINED = "SELECT code, price FROM products JOIN a_prices USING (id) WHERE id = 1"
MIGRATION = """ALTER TABLE a_prices ALTER code TYPE varchar(20), ALTER price TYPE numeric(10, 2);
UPDATE a_prices SET code = 'EU-' || code, price = price / 100"""


def race(dsn: str) -> Any:
    migrator = connect(dsn)
    clients = {sql: connect(dsn, prepare_threshold=None) for sql in (JOINED, f"INSERT INTO quotes {JOINED}")}
    answers: dict[str, Any] = {}

    def send(sql: str) -> None:
        answers[sql] = answer(clients[sql], sql)
        if answers[sql] == "ERROR 40001":
            answers[sql] = answer(clients[sql], sql)

    for sql in clients:  # the statements have been seen before, as in a running application
        send(sql)
    migrator.execute("DELETE FROM quotes")
    migrator.execute("BEGIN")
    migrator.execute(MIGRATION)
    if CONTROL:
        migrator.execute("COMMIT")
    threads = [threading.Thread(target=send, args=(sql,)) for sql in clients]
    for t in threads:
        t.start()
    time.sleep(1)
    if not CONTROL:
        migrator.execute("COMMIT")
    for t in threads:
        t.join()
    return {"read": answers[JOINED], "stored": answer(migrator, "TABLE quotes")}


with pair(SCHEMA, s2="") as p:
    p.judge("the statements that waited", race(p.dsns[1]), race(p.dsns[0]))
    p.finish()
