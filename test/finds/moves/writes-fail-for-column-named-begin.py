#!/usr/bin/python3
# Expected to fail.
"""From the start of a move, writes fail with 42703 if a key has a column named begin, or a table with no key has one named by.

Any word that PL/pgSQL reserves and SQL does not will do. check finds nothing. Breaks B3, M11, M29 and S1.
CONTROL=1 gives the columns other names.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

BEGIN, BY = ("starts", "author") if CONTROL else ("begin", "by")

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute(f"CREATE TABLE bookings (room int, {BEGIN} date, guest text, PRIMARY KEY (room, {BEGIN}))")
    db.execute(f"CREATE TABLE history (what text, {BY} text)")
    db.execute("INSERT INTO bookings VALUES (1, '2026-01-01', 'ann')")
    writes = ["UPDATE bookings SET guest = 'bob'", "INSERT INTO history VALUES ('booked', 'bob')"]
    expected = [answer(db, sql) for sql in writes]
    c("group", "create", "g", "--owner", "g", "--tables", "bookings,history")
    run(c, "move", "g", "--to", "s1")
    got = [answer(db, sql) for sql in writes]
    verdict(got == expected, f"before the move {expected}, during it {got}")
