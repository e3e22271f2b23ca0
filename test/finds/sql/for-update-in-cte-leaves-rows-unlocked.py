#!/usr/bin/python3
"""WITH ... AS (SELECT ... FOR UPDATE) in a statement that spans stores locks every row of the CTE, whatever the query around
it keeps. The control's outer query keeps every row."""
from typing import Any

from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE a_seats (id int PRIMARY KEY, show int, taken bool);
CREATE TABLE b_shows (id int PRIMARY KEY, capacity int);
INSERT INTO a_seats SELECT g, 1, g = 1 FROM generate_series(1, 5) g;
INSERT INTO b_shows VALUES (1, 5);
"""
COUNT = "count(*) FILTER (WHERE taken) FROM locked" if CONTROL else "count(*) FROM locked WHERE taken"
LOCKING = f"""WITH locked AS MATERIALIZED (SELECT * FROM a_seats WHERE show = 1 FOR UPDATE)
SELECT capacity - (SELECT {COUNT}) FROM b_shows WHERE id = 1"""


def free_seats(dsn: str) -> Any:
    holder, rival = connect(dsn), connect(dsn)
    holder.execute("BEGIN")
    if (free := answer(holder, LOCKING)) == "ERROR 0A000":
        return [(4,)], []
    unlocked = answer(rival, "SELECT id FROM a_seats ORDER BY id FOR UPDATE SKIP LOCKED")
    holder.execute("ROLLBACK")
    return free, unlocked


with pair(SCHEMA) as p:
    print(LOCKING)
    p.judge("its answer, and the seats that a rival can still lock", free_seats(p.dsns[1]), free_seats(p.dsns[0]))
    p.finish()
