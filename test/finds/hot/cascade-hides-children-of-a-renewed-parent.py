#!/usr/bin/python3
"""After a cascade has deleted a parent and the transaction has inserted it again, a query of its children finds those that a deferrable key has let stay."""
from crowd import SELL, STOCK, compare

SCHEMA = STOCK + """CREATE TABLE drafts (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, draft int REFERENCES drafts ON DELETE CASCADE);
    CREATE TABLE lines (id int PRIMARY KEY, ord int REFERENCES orders DEFERRABLE INITIALLY DEFERRED, qty int);
    INSERT INTO drafts VALUES (1), (2); INSERT INTO orders VALUES (1, 1), (2, 2); INSERT INTO lines VALUES (1, 1, 7), (2, 2, 7)"""


def renew(delete, n):
    return ["BEGIN", delete, SELL, f"INSERT INTO orders (id) VALUES ({n})", f"SELECT id, qty FROM lines WHERE ord = {n}", "COMMIT"]


compare(SCHEMA, {"by a cascade": renew("DELETE FROM drafts WHERE id = 1", 1), "directly": renew("DELETE FROM orders WHERE id = 2", 2),
                 "a parent that is new": renew("SELECT", 3)}, defers=True)
