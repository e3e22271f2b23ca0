#!/usr/bin/python3
# Expected to fail.
"""Keys between stores give errors where PostgreSQL succeeds. A transaction that inserts a child and then updates its parent deadlocks
with a delete that waits in a transaction block. A REPEATABLE READ delete gets 40001 for a child that has gone since its snapshot. SKIP LOCKED gets 40001 for a
parent with a new child. The control keeps each child with its parent."""
import threading
import time
from typing import Any

from pair import pair
from rig import CONTROL, answer, connect

CHILD = "a_lines" if CONTROL else "lines"
SCHEMA = f"""
CREATE TABLE a_orders (id int PRIMARY KEY, total int);
CREATE TABLE {CHILD} ("order" int REFERENCES a_orders);
INSERT INTO a_orders VALUES (1, 0), (2, 0), (3, 0), (4, 0);
INSERT INTO {CHILD} VALUES (2);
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


def skip_parent(dsn: str) -> Any:
    writer = connect(dsn)
    writer.execute(f"BEGIN; INSERT INTO {CHILD} VALUES (3)")
    told = answer(connect(dsn), "SELECT id FROM a_orders WHERE id > 2 FOR UPDATE SKIP LOCKED")
    writer.execute("ROLLBACK")
    return told


with pair(SCHEMA, s2="") as p:
    for case in (update_beside_delete, delete_after_child_went, skip_parent):
        print(case.__name__)
        p.judge(case.__name__, case(p.dsns[1]), case(p.dsns[0]))
    p.finish()
