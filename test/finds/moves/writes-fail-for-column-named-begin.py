#!/usr/bin/python3
"""A moving table can be written although its columns have names that PL/pgSQL reserves, such as begin and by. CONTROL=1 uses other names.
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
