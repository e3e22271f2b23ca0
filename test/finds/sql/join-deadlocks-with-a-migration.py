#!/usr/bin/python3
"""Lone joins are planned again after each of a series of migrations, and deadlock with none. The control has no joins meanwhile."""
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE products (id int PRIMARY KEY);
CREATE TABLE a_prices (id int PRIMARY KEY);
CREATE TABLE b_stock (id int PRIMARY KEY);
ALTER TABLE b_stock ENABLE ROW LEVEL SECURITY; -- so that its joins take a cut
INSERT INTO products VALUES (1);
INSERT INTO a_prices VALUES (1);
INSERT INTO b_stock VALUES (1);
"""
TABLES = ("products", "a_prices", "b_stock")
migrated = threading.Event()


def read(one: str, other: str) -> Counter:
    conn, answers = connect(p.dsns[0], prepare_threshold=None), Counter()
    while not answers or not (migrated.is_set() or CONTROL):
        answers[str(answer(conn, f"SELECT id FROM {one} JOIN {other} USING (id) WHERE id = 1"))] += 1
    return answers


with pair(SCHEMA) as p, ThreadPoolExecutor(6) as threads:
    readers = [threads.submit(read, one, other) for one in TABLES for other in TABLES if one != other]
    steps = [answer(p.ours, f"ALTER TABLE {TABLES[n % 3]} ADD c{n} int") for n in range(18)]
    migrated.set()
    p.judge("the migrations' errors", [], [step for step in steps if str(step).startswith("ERROR")])
    p.judge("the joins' answers", ["[(1,)]"], list(sum((reader.result() for reader in readers), Counter())))
    p.finish()
