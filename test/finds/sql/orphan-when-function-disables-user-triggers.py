#!/usr/bin/python3
"""ALTER TABLE ... DISABLE TRIGGER USER inside a function or DO block leaves the keys between stores on.
The control sends the same statements from the client, in one transaction."""
from pair import Pair, pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE b_customers (id int PRIMARY KEY);
CREATE TABLE a_orders (id int PRIMARY KEY, customer int REFERENCES b_customers ON DELETE CASCADE);
INSERT INTO b_customers VALUES (1), (2);
INSERT INTO a_orders VALUES (1, 1), (2, 2);
"""


def without_triggers(p: Pair, table: str, write: str) -> None:
    steps = f"ALTER TABLE {table} DISABLE TRIGGER USER; {write}; ALTER TABLE {table} ENABLE TRIGGER USER;"
    p.compare(steps if CONTROL else f"DO $$ BEGIN {steps} END $$")


with pair(SCHEMA) as p:
    without_triggers(p, "a_orders", "INSERT INTO a_orders VALUES (3, 99)")
    without_triggers(p, "b_customers", "DELETE FROM b_customers WHERE id = 1")
    p.compare("SELECT * FROM a_orders o WHERE NOT EXISTS (SELECT FROM b_customers c WHERE c.id = o.customer) ORDER BY id")
    p.finish()
