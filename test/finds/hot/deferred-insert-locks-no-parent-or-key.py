#!/usr/bin/python3
"""What a checkout reads after an INSERT, it reads with that row's parent and unique key locked."""
from typing import Any

from crowd import SELL, STOCK, Client, compare

SCHEMA = STOCK + """
CREATE TABLE days (id int PRIMARY KEY, open bool NOT NULL, orders int); INSERT INTO days VALUES (1, true, NULL);
CREATE TABLE orders (id int PRIMARY KEY, day int NOT NULL REFERENCES days);
CREATE TABLE busy (account int PRIMARY KEY);
CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL); INSERT INTO accounts VALUES (1, 10)"""


def parent(dsn: str) -> dict[str, Any]:
    """A checkout adds its order and checks that the day is open. The order's key keeps the closing job's FOR UPDATE waiting."""
    shopper, job = Client(dsn), Client(dsn)
    for sql in ("BEGIN", SELL, "INSERT INTO orders VALUES (1, 1)"):
        shopper(sql).result()
    is_open = shopper("SELECT open FROM days WHERE id = 1").result()
    for sql in ("BEGIN", "SELECT 1 FROM days WHERE id = 1 FOR UPDATE", "UPDATE days SET open = false, orders = (SELECT count(*) FROM orders)"):
        job(sql, 0.15)
    closed = job("COMMIT", 0.15)
    shopper("COMMIT").result()  # a 40001 would be right here
    closed.result()
    return {"open": is_open, "orders missing from the day's total": job("SELECT (SELECT count(*) FROM orders) - orders FROM days").result()}


def key(dsn: str) -> dict[str, Any]:
    """Whoever spends from an account first inserts its key in `busy`, and deletes it at the end."""
    shopper, job = Client(dsn), Client(dsn)
    for sql in ("BEGIN", SELL, "INSERT INTO busy VALUES (1)"):
        shopper(sql).result()
    balance = shopper("SELECT balance FROM accounts WHERE id = 1").result()[0][0]
    for sql in ("BEGIN", "INSERT INTO busy SELECT id FROM accounts", "UPDATE accounts SET balance = balance - 3", "DELETE FROM busy"):
        job(sql, 0.15)
    charged = job("COMMIT", 0.15)
    shopper(f"UPDATE accounts SET balance = {balance - 5} WHERE id = 1")
    shopper("DELETE FROM busy WHERE account = 1")
    spent = 5 * (shopper("COMMIT").result() == "COMMIT") + 3 * (charged.result() == "COMMIT")
    return {"balance plus what was spent": job("SELECT balance FROM accounts").result()[0][0] + spent}


compare(SCHEMA, {"the parent's lock": parent, "the unique key": key})
