#!/usr/bin/python3
# Expected to fail, by a race.
"""A rename holds its table's writers until it commits. On one PostgreSQL that takes no longer for a parent of many keys than for a parent of one."""
import time

from pair import pair
from rig import verdict

KEYS = 30
SCHEMA = f"""CREATE TABLE many_0 (id int PRIMARY KEY); CREATE TABLE one_0 (id int PRIMARY KEY);
    CREATE TABLE a_children (one int REFERENCES one_0, {", ".join(f"k{n} int REFERENCES many_0" for n in range(KEYS))})"""

with pair(SCHEMA, s2="") as p:
    def rename(table: str, n: int) -> float:
        began = time.monotonic()
        p.ours.execute(f"ALTER TABLE {table}_{n} RENAME TO {table}_{n + 1}")
        return time.monotonic() - began

    one, many = (min(rename(table, n) for n in range(2)) for table in ("one", "many"))
    verdict(many < 3 * one, f"expected about the {one:.2f} s of one key, got {many:.2f} s for {KEYS}")
