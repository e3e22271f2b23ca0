#!/usr/bin/python3
"""With enable_seqscan off, a join's fetch of a whole table seemed so costly that its store compiled it, for seconds. The join itself needs no such scan.

jit_dump_bitcode leaves a file for each compilation. The statement and its transaction must still see their own jit.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY, n int)")
    c.split("g", "b", "s1")
    conn.execute("INSERT INTO a SELECT generate_series(1, 3000)")
    conn.execute("INSERT INTO b SELECT n, n FROM generate_series(1, 300) n")
    conn.execute("ANALYZE; SET jit = on; SET jit_dump_bitcode = on")
    got = []
    for setup in "BEGIN; SET LOCAL enable_seqscan = off", "SET enable_seqscan = off", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ":
        conn.execute(setup)
        got += answer(conn, "SELECT sum(n), current_setting('jit') FROM a JOIN b USING (id)")
        got += answer(conn, "SELECT n, current_setting('jit') FROM b WHERE id = 1")
        conn.execute("COMMIT")
    compiled = answer(connect(c.primary("s1")["dsn"]), "SELECT count(*) FROM pg_ls_dir('.') file WHERE file LIKE '%.bc'")
    verdict(got == [(45150, "on"), (1, "on")] * 4 and compiled == [(0,)], f"got {got}, and {compiled} compilations")
