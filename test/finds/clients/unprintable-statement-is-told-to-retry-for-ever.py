#!/usr/bin/python3
"""A statement that the router cannot print back gets its answer or 0A000, and is never told to run again. CONTROL=1 writes the
constant with a cast in place of the type name in front.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

GRADE = "'A'::bpchar" if CONTROL else "char 'A'"

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE a (k int, grade char); CREATE TABLE b (k int); INSERT INTO a VALUES (1, 'A'); INSERT INTO b VALUES (1)")
    c.split("g", "b", "s1")
    got = [answer(conn, f"SELECT k, grade = {GRADE} FROM a JOIN b USING (k)") for _ in range(3)]
    got += [answer(conn, f"PREPARE p{n} AS SELECT {GRADE}") for n in range(3)]
    verdict(all(g in ([(1, True)], "PREPARE", "ERROR 0A000") for g in got), f"expected an answer or 0A000, got {got}")
