#!/usr/bin/python3
"""FETCH fails if its function writes a child whose parent in another store is missing.

CONTROL=1 leaves the table in the first store.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE parent (k int PRIMARY KEY); CREATE TABLE child (k int REFERENCES parent);
        CREATE FUNCTION adopt(i int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO child VALUES (i); RETURN i; END'""")
    if not CONTROL:
        c.split("g", "child", "s1")
    conn.execute("BEGIN; DECLARE c CURSOR FOR SELECT adopt(2)")
    got = answer(conn, "FETCH c")
    verdict(got == "ERROR 23503", f"expected 23503 from FETCH, got {got}")
