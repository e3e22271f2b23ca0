#!/usr/bin/python3
"""The transaction that runs ALTER CONSTRAINT on a key between stores goes by the new timing. The control commits the ALTER first."""
from pair import Pair, pair
from rig import CONTROL, answer

SCHEMA = """
CREATE TABLE b_customers (id int PRIMARY KEY);
CREATE TABLE a_orders (id int PRIMARY KEY, customer int CONSTRAINT placed_by REFERENCES b_customers);
CREATE TABLE a_notes (id int PRIMARY KEY, author int CONSTRAINT written_by REFERENCES b_customers INITIALLY DEFERRED);
INSERT INTO b_customers VALUES (1);
INSERT INTO a_orders VALUES (1, 1);
"""


def migrate(p: Pair, alter: str, *steps: str) -> None:
    script = [alter, "BEGIN", *steps, "COMMIT"] if CONTROL else ["BEGIN", alter, *steps, "COMMIT"]
    print("; ".join(script))
    got = [answer(p.ours, sql) for sql in script]
    if "ERROR 0A000" not in got:
        p.judge(alter, [answer(p.theirs, sql) for sql in script], got)


with pair(SCHEMA) as p:
    migrate(p, "ALTER TABLE a_orders ALTER CONSTRAINT placed_by DEFERRABLE", "SET CONSTRAINTS placed_by DEFERRED",
            "UPDATE b_customers SET id = id + 100", "UPDATE a_orders SET customer = customer + 100")
    migrate(p, "ALTER TABLE a_notes ALTER CONSTRAINT written_by NOT DEFERRABLE", "INSERT INTO a_notes VALUES (1, 7)", "INSERT INTO b_customers VALUES (7)")
    p.finish()
