#!/usr/bin/python3
"""An identity column with a CACHE gives no id twice after a reversal, if it was restarted between the flip and the reversal. CONTROL=1
leaves the reversal out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE imports (id bigint GENERATED ALWAYS AS IDENTITY (CACHE 20), line int)")
    c("group", "create", "g", "--owner", "g", "--tables", "imports")
    c("move", "g", "--to", "s1")
    db.execute("INSERT INTO imports (line) VALUES (0)")
    c("flip", "g")
    db.execute("TRUNCATE imports RESTART IDENTITY")
    db.execute("INSERT INTO imports (line) SELECT generate_series(1, 10)")
    if not CONTROL:
        run(c, "reverse", "g")
    answer(db, "INSERT INTO imports (line) SELECT generate_series(11, 13)")
    ids = [row[0] for row in answer(db, "SELECT id FROM imports ORDER BY line")]
    verdict(len(set(ids)) == len(ids) == 13, f"expected 13 different ids, got {ids}")
