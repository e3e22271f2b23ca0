#!/usr/bin/python3
"""SELECT ... FOR UPDATE on a parent waits for a new child in another store, and keeps one out. So "lock the folder, see that it is
empty, delete it" loses no file, and "lock the order and total its lines" misses none. The control keeps each child with its parent."""
import threading
import time
from typing import Any

from pair import pair
from rig import CONTROL, answer, connect

CHILD = "a" if CONTROL else "b"
SCHEMA = f"""
CREATE TABLE b_other (id int PRIMARY KEY);
CREATE TABLE a_folders (id int PRIMARY KEY, files int);
CREATE TABLE {CHILD}_files (id int PRIMARY KEY, folder int REFERENCES a_folders ON DELETE CASCADE);
INSERT INTO a_folders VALUES (1, 0), (2, 0);
"""


def delete_if_empty(dsn: str) -> Any:
    """The lock comes first."""
    tidier, uploader = connect(dsn), connect(dsn)
    tidier.execute("BEGIN")
    tidier.execute("SELECT FROM a_folders WHERE id = 1 FOR UPDATE")
    empty = answer(tidier, f"SELECT count(*) FROM {CHILD}_files WHERE folder = 1") == [(0,)]
    told: list[Any] = []
    upload = threading.Thread(target=lambda: told.append(answer(uploader, f"INSERT INTO {CHILD}_files VALUES (1, 1)")))
    upload.start()
    upload.join(2)
    if empty:
        answer(tidier, "DELETE FROM a_folders WHERE id = 1")
    answer(tidier, "COMMIT")
    upload.join()
    kept = answer(tidier, f"SELECT id FROM {CHILD}_files WHERE folder = 1")
    print(f"  the insert was told {told[0]}, and the files are {kept}")
    return "an acknowledged file is gone" if told == ["INSERT 0 1"] and not kept else "no acknowledged file is gone"


def recount(dsn: str) -> Any:
    """The child comes first."""
    counter, uploader = connect(dsn), connect(dsn)
    uploader.execute("BEGIN")
    uploader.execute(f"INSERT INTO {CHILD}_files VALUES (2, 2)")
    committing = threading.Timer(1, lambda: uploader.execute("COMMIT"))
    committing.start()
    counter.execute("BEGIN")
    counter.execute("SELECT FROM a_folders WHERE id = 2 FOR UPDATE")
    count = answer(counter, f"SELECT count(*) FROM {CHILD}_files WHERE folder = 2")
    time.sleep(1.5)
    counter.execute("COMMIT")
    committing.join()
    return count


with pair(SCHEMA) as p:
    for case in (delete_if_empty, recount):
        print(case.__name__)
        p.judge(case.__name__, case(p.dsns[1]), case(p.dsns[0]))
    p.finish()
