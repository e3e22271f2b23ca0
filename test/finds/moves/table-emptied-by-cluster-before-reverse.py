#!/usr/bin/python3
"""A table keeps its rows through a reversal, if it is clustered while the old store is reading it again and building its indexes.
CONTROL=1 runs CLUSTER once the old store has caught up.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import group, run, until
from rig import CONTROL, answer, cluster, connect, verdict

LOAD = "INSERT INTO prices SELECT n, n FROM generate_series(1, {}) n"
TOTALS = "SELECT count(*), sum(cents) FROM prices"

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE prices (id int PRIMARY KEY, cents int)")
    db.execute(LOAD.format(10_000))
    db.execute("ANALYZE prices")
    c.split("g", "prices", "s1", finish=False)
    db.execute(f"BEGIN; TRUNCATE prices; {LOAD.format(2_200_000)}; COMMIT")
    if not until(lambda: group(c, "g")["detail"] == "building indexes", 150):
        raise RuntimeError("the status never said that indexes were being built")
    if CONTROL:
        c("verify", "g")  # returns once the table has been read again
    print("status:", {key: group(c, "g")[key] for key in ("phase", "detail")} if CONTROL else "building indexes")
    print("CLUSTER:", answer(db, "CLUSTER prices USING prices_pkey"))
    expected = answer(db, TOTALS)
    if run(c, "reverse", "g"):
        run(c, "abort", "g")
    got = answer(db, TOTALS)
    verdict(got == expected, f"count and sum: before the reversal {expected}, after it {got}")
