#!/usr/bin/python3
"""currval and lastval give the session's latest value or an error, never an older value."""
from typing import Any

from crowd import SELL, STOCK, compare, run

SCHEMA = STOCK + "".join(f"""
CREATE TABLE orders{n} (id serial PRIMARY KEY, name text);
CREATE TABLE lines{n} (order_id int DEFAULT currval('orders{n}_id_seq') REFERENCES orders{n}, item text);""" for n in (1, 2)) + """
CREATE TABLE orders3 (id serial PRIMARY KEY, name text);
CREATE TABLE lines3 (order_id int REFERENCES orders3, item text);
CREATE FUNCTION add_line(item text) RETURNS void LANGUAGE sql AS $$ INSERT INTO lines1 VALUES (currval('orders1_id_seq'), item) $$;"""


def checkout(n: int, sell: str, add_line: str) -> list[str]:
    return ["BEGIN", f"INSERT INTO orders{n} (name) SELECT 'ann'", sell, f"INSERT INTO orders{n} (name) VALUES ('bob') RETURNING name, id > 1", add_line, "COMMIT",
            f"SELECT name, item FROM lines{n} JOIN orders{n} ON id = order_id"]


def in_a_block(dsn: str) -> list[Any]:
    """No catalog tells of this call, so the first try may be refused."""
    statements = checkout(3, SELL + " AND qty > 1", "DO $$ BEGIN INSERT INTO lines3 VALUES (currval('orders3_id_seq'), 'a book'); END $$")
    answers = run(dsn, statements)
    return run(dsn, statements) if "ERROR 40001" in answers else answers


compare(SCHEMA, {
    "in a function": checkout(1, SELL, "SELECT add_line('bob''s book')"),
    "in a default": checkout(2, SELL + " AND qty > 0", "INSERT INTO lines2 (item) VALUES ('bob''s book')"),
    "in a DO block": in_a_block,
})
