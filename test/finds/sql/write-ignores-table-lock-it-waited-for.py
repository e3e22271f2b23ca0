#!/usr/bin/python3
"""A write that reads another store, and waits for a transaction that holds LOCK TABLE, sees what that transaction did.
The control lets the lock's holder commit before the statement starts."""
import threading
import time
from typing import Any

from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE b_invoices (id int PRIMARY KEY, amount int);
CREATE TABLE a_payments (id serial PRIMARY KEY, invoice int, amount int);
CREATE TABLE a_carts (id int PRIMARY KEY);
CREATE TABLE b_items (id int PRIMARY KEY, cart int);
INSERT INTO b_invoices VALUES (1, 100); INSERT INTO a_carts VALUES (1);
"""
CASES = [  # the holder's lock, its write, the waiting statement, what is left
    ("LOCK a_payments IN SHARE ROW EXCLUSIVE MODE", "INSERT INTO a_payments (invoice, amount) VALUES (1, 100)",
     "INSERT INTO a_payments (invoice, amount) SELECT id, amount FROM b_invoices i WHERE NOT EXISTS (SELECT FROM a_payments p WHERE p.invoice = i.id)",
     "SELECT invoice, amount FROM a_payments"),
    ("LOCK a_carts IN SHARE MODE", "INSERT INTO b_items VALUES (1, 1)",
     "DELETE FROM a_carts c WHERE NOT EXISTS (SELECT FROM b_items i WHERE i.cart = c.id)", "SELECT id FROM a_carts"),
]


def race(dsn: str, lock: str, write: str, statement: str, left: str) -> Any:
    holder, waiter = connect(dsn), connect(dsn)
    for sql in ("BEGIN", statement, "ROLLBACK"):  # the statement has been seen before, as in a running application
        waiter.execute(sql)
    answers: list[Any] = []
    waiting = threading.Thread(target=lambda: answers.append(answer(waiter, statement)))
    holder.execute("BEGIN")
    holder.execute(lock)
    if not CONTROL:
        waiting.start()
        time.sleep(1)
    holder.execute(write)
    holder.execute("COMMIT")
    if CONTROL:
        waiting.start()
    waiting.join()
    if answers == ["ERROR 40001"]:
        answers = [answer(waiter, statement)]
    return answers[0], answer(waiter, left)


with pair(SCHEMA) as p:
    for case in CASES:
        print(case[2])
        p.judge(case[2], race(p.dsns[1], *case), race(p.dsns[0], *case))
    p.finish()
