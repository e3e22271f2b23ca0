#!/usr/bin/python3
"""Beside a hot update, a query of a new row's children finds those that were there before it."""
from crowd import SELL, STOCK, compare

SCHEMA = STOCK + """CREATE TABLE orders (id int PRIMARY KEY, n int, code int GENERATED ALWAYS AS (n + 1) STORED UNIQUE);
    CREATE TABLE lines (id int, ord int REFERENCES orders); CREATE TABLE notes (id int, code int REFERENCES orders (code) DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO orders VALUES (1, 1); INSERT INTO notes VALUES (1, 2)"""
LOAD = ["BEGIN", "SET LOCAL session_replication_role = replica", "INSERT INTO lines VALUES (1, 9)", "COMMIT"]

compare(SCHEMA, {
    "loaded with keys off": [*LOAD, "BEGIN", SELL, "INSERT INTO orders VALUES (9, 9)", "SELECT * FROM lines WHERE ord = 9", "COMMIT"],
    "a generated key": ["BEGIN", "UPDATE orders SET n = 5 WHERE id < 2", SELL, "INSERT INTO orders VALUES (2, 1)", "SELECT * FROM notes WHERE code = 2", "COMMIT"],
}, defers=True)
