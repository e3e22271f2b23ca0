#!/usr/bin/python3
"""A DELETE that reads another store keeps a row that was inserted after it began, even if that has the key or the values of an
old one. A view that takes a second to read stands for a large table. The control inserts the new row under another key."""
import threading
import time
from typing import Any

from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE a_carts (id int PRIMARY KEY, note text);
CREATE TABLE a_notes (id int, note text);
CREATE TABLE b_items (cart int);
CREATE VIEW slow_items AS SELECT i.* FROM b_items i, (SELECT pg_sleep(1)) pause;
INSERT INTO a_carts VALUES (1, 'old and empty'), (2, 'in use');
INSERT INTO a_notes TABLE a_carts;
INSERT INTO b_items VALUES (2);
"""
NEW = 3 if CONTROL else 1


def race(dsn: str, table: str, replaces: bool) -> Any:
    cleaner, shopper = connect(dsn), connect(dsn)
    clean = f"DELETE FROM {table} c WHERE NOT EXISTS (SELECT FROM slow_items i WHERE i.cart = c.id)"
    shopper.execute("DELETE FROM b_items WHERE cart <> 2")
    for sql in ("BEGIN", clean, "ROLLBACK"):  # so that planning takes no time below
        cleaner.execute(sql)
    cleaning = threading.Thread(target=lambda: print(" ", answer(cleaner, clean)))
    cleaning.start()
    time.sleep(0.5)
    shopper.execute("BEGIN")
    if replaces:
        shopper.execute(f"DELETE FROM {table} WHERE id = 1")
    shopper.execute(f"INSERT INTO {table} VALUES ({NEW}, 'new, with an item')")
    shopper.execute(f"INSERT INTO b_items VALUES ({NEW})")
    shopper.execute("COMMIT")
    cleaning.join()
    return answer(shopper, f"SELECT * FROM {table} WHERE note LIKE 'new%'")


with pair(SCHEMA) as p:
    for table, replaces in (("a_carts", True), ("a_notes", False)):
        print(table)
        p.judge(f"the new row of {table}", race(p.dsns[1], table, replaces), race(p.dsns[0], table, replaces))
    p.finish()
