#!/usr/bin/python3
"""A DELETE through a view, which reads another store, removes a row that was inserted after it began, if that has replaced an old
one with the same values in all the columns of the view. A role that may read only some columns of the table gets the same.
A view that takes a second to read stands for a large table. The control names the table."""
import threading
import time
from typing import Any

from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE a_carts (id int PRIMARY KEY, note text);
CREATE TABLE items (cart int);
CREATE VIEW carts AS SELECT id FROM a_carts;
CREATE VIEW slow_items AS SELECT i.* FROM items i, (SELECT pg_sleep(1)) pause;
INSERT INTO a_carts VALUES (1, 'old and empty'), (2, 'in use');
INSERT INTO items VALUES (2);
"""
CLEAN = f"DELETE FROM {'a_carts' if CONTROL else 'carts'} c WHERE NOT EXISTS (SELECT FROM slow_items i WHERE i.cart = c.id)"


def race(dsn: str) -> Any:
    cleaner, shopper = connect(dsn), connect(dsn)
    cleaner.execute(f"BEGIN; {CLEAN}; ROLLBACK")  # so that planning takes no time below
    cleaning = threading.Thread(target=lambda: print(" ", answer(cleaner, CLEAN)))
    cleaning.start()
    time.sleep(0.5)
    shopper.execute("DELETE FROM a_carts WHERE id = 1; INSERT INTO a_carts VALUES (1, 'new, with an item'); INSERT INTO items VALUES (1)")
    cleaning.join()
    return answer(shopper, "SELECT * FROM a_carts WHERE id = 1")


with pair(SCHEMA, s2="") as p:
    p.judge("the new row", race(p.dsns[1]), race(p.dsns[0]))
    p.finish()
