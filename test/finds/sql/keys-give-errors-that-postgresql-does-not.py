#!/usr/bin/python3
"""Keys between stores give no error where PostgreSQL gives none: to a transaction that inserts a child and then updates its parent beside a
waiting delete, to a REPEATABLE READ delete whose child has gone since its snapshot, or to SKIP LOCKED on a parent with a new child.
The control keeps each child with its parent."""
import threading
import time
from typing import Any

from pair import pair
from rig import CONTROL, answer, connect

CHILD = "a_lines" if CONTROL else "lines"
SCHEMA = f"""
CREATE TABLE a_orders (id int PRIMARY KEY, total int);
CREATE TABLE {CHILD} ("order" int REFERENCES a_orders);
INSERT INTO a_orders VALUES (1, 0), (2, 0), (3, 0), (4, 0), (5, 0), (6, 0), (7, 0);
INSERT INTO {CHILD} VALUES (2), (5);
"""


def update_beside_delete(dsn: str) -> Any:
    writer, deleter = connect(dsn), connect(dsn)
    writer.execute(f"BEGIN; INSERT INTO {CHILD} VALUES (1)")
    deleter.execute("BEGIN")
    deleted: list[Any] = []
    deleting = threading.Thread(target=lambda: deleted.append(answer(deleter, "DELETE FROM a_orders WHERE id = 1")))
    deleting.start()
    time.sleep(1)
    told = [answer(writer, "UPDATE a_orders SET total = 1 WHERE id = 1"), answer(writer, "COMMIT")]
    deleting.join()
    return told + deleted


def delete_after_child_went(dsn: str) -> Any:
    deleter = connect(dsn)
    deleter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM a_orders")
    connect(dsn).execute(f'DELETE FROM {CHILD} WHERE "order" = 2')
    told = answer(deleter, "DELETE FROM a_orders WHERE id = 2")
    deleter.execute("ROLLBACK")
    return told


def delete_after_child_was_replaced(dsn: str) -> Any:
    deleter = connect(dsn)
    deleter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM a_orders")
    connect(dsn).execute(f'DELETE FROM {CHILD} WHERE "order" = 5; INSERT INTO {CHILD} VALUES (5)')
    told = answer(deleter, "DELETE FROM a_orders WHERE id = 5")
    deleter.execute("ROLLBACK")
    return told


def delete_after_child_was_taken_back(dsn: str) -> Any:
    writer, deleter = connect(dsn), connect(dsn, prepare_threshold=0)
    writer.execute(f"BEGIN; INSERT INTO {CHILD} VALUES (6)")
    deleter.execute("BEGIN; UPDATE a_orders SET total = total + 1 WHERE id = 7; SAVEPOINT s", prepare=False)
    threading.Timer(0.5, lambda: writer.execute("UPDATE a_orders SET total = 1 WHERE id = 6; ROLLBACK")).start()
    return [answer(deleter, sql) for sql in (
        "DELETE FROM a_orders WHERE id >= 6 RETURNING *", "ROLLBACK TO s", "DELETE FROM a_orders WHERE id = 6", "COMMIT", "SELECT * FROM a_orders WHERE id >= 6")]


def skip_parent(dsn: str) -> Any:
    writer = connect(dsn)
    writer.execute(f"BEGIN; INSERT INTO {CHILD} VALUES (3)")
    writer.execute(f"INSERT INTO {CHILD} VALUES (4)")
    told = [answer(connect(dsn), f"SELECT id FROM a_orders WHERE id > 2 ORDER BY id {limit} FOR UPDATE SKIP LOCKED") for limit in ("", "LIMIT 1")]
    writer.execute("ROLLBACK")
    return told


with pair(SCHEMA, s2="") as p:
    for case in (update_beside_delete, delete_after_child_went, delete_after_child_was_replaced, delete_after_child_was_taken_back, skip_parent):
        print(case.__name__)
        p.judge(case.__name__, case(p.dsns[1]), case(p.dsns[0]))
    p.finish()
