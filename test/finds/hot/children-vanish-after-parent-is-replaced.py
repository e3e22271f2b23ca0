#!/usr/bin/python3
"""After a deferring transaction deletes a parent and inserts it again, a query finds its stored children."""
from crowd import SELL, STOCK, compare

SCHEMA = STOCK + """
CREATE TABLE carts (id int PRIMARY KEY, state text);
CREATE TABLE lines (id int PRIMARY KEY, cart int REFERENCES carts DEFERRABLE INITIALLY DEFERRED, price int);
INSERT INTO carts VALUES (5, 'open'); INSERT INTO lines VALUES (1, 5, 10), (2, 5, 20)"""

compare(SCHEMA, {"the cart's total": [
    "BEGIN", SELL, "DELETE FROM carts WHERE id = 5", "INSERT INTO carts VALUES (5, 'paid')", "SELECT count(*), sum(price) FROM lines WHERE cart = 5", "COMMIT"]})
