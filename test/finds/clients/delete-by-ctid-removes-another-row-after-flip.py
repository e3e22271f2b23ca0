#!/usr/bin/python3
"""A ctid that a transaction has read names the same row until it ends, even if its table is to flip meanwhile.

CONTROL=1 leaves the flip out.
"""
import contextlib
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CLEAVE, CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 5); DELETE FROM t WHERE k = 1")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    conn.execute("BEGIN")
    (place,), = conn.execute("SELECT ctid::text FROM t WHERE k = 3")
    flip = None if CONTROL else subprocess.Popen([CLEAVE, "flip", "g"], env=c.env, stdout=subprocess.DEVNULL)
    with contextlib.suppress(subprocess.TimeoutExpired):  # it may wait for the transaction
        flip and flip.wait(8)
    deleted = answer(conn, f"DELETE FROM t WHERE ctid = '{place}' RETURNING k")
    ended = answer(conn, "COMMIT")
    flip and flip.wait(60)
    verdict(deleted in ([(3,)], "ERROR 40001"), f"expected row 3 to be deleted, got {deleted} and {ended}")
