#!/usr/bin/python3
"""Q3, E8: a write may read other stores, and an extra 40001 has one of the listed causes.

An UPDATE through a view changes one row that nobody else touches, while another client updates other rows. The table's key is numeric or char(n).

CONTROL=1 leaves the other client out.
"""
import collections
import threading
import time

from pair import pair
from rig import CONTROL, answer, connect, verdict

KEYS = {"n": "numeric(12)", "c": "char(8)", "i": "int"}
SCHEMA = "".join(f"""CREATE TABLE a_{t} (id {key} PRIMARY KEY, balance numeric); INSERT INTO a_{t} SELECT i::{key}, 0 FROM generate_series(1, 50000) i;
    CREATE VIEW view_{t} AS TABLE a_{t}; CREATE TABLE fees_{t} (account {key}, fee numeric); INSERT INTO fees_{t} VALUES ('1', 5);"""
                 for t, key in KEYS.items())
with pair(SCHEMA + "ANALYZE", s2="") as p:
    wrong = {}
    for t, key in KEYS.items():
        done = threading.Event()

        def others() -> None:
            with connect(p.dsns[0]) as conn:
                while not CONTROL and not done.wait(0.002):
                    conn.execute(f"UPDATE a_{t} SET balance = balance + 1 WHERE id = '777'")

        (other := threading.Thread(target=others)).start()
        seen, start = collections.Counter(), time.time()
        while time.time() - start < 2:
            p.ours.execute("BEGIN")
            seen[answer(p.ours, f"UPDATE view_{t} v SET balance = balance - fee FROM fees_{t} f WHERE f.account = v.id AND v.id = '1'")] += 1
            p.ours.execute("COMMIT")
        done.set()
        other.join()
        print(f"key {key}: {dict(seen)} in {time.time() - start:.1f} s", flush=True)
        if set(seen) != {"UPDATE 1"}:
            wrong[key] = dict(seen)
    verdict(not wrong, f"answers other than UPDATE 1: {wrong}")
