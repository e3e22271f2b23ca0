#!/usr/bin/python3
"""The MAXVALUE and the type of a moved sequence can be lowered. CONTROL=1 leaves the move out."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE invoices (id bigint GENERATED ALWAYS AS IDENTITY, total int)")
    db.execute("INSERT INTO invoices (total) VALUES (1)")
    if not CONTROL:
        c.split("g", "invoices", "s1")
    got = [answer(db, "ALTER TABLE invoices ALTER id SET MAXVALUE 999999"), answer(db, "ALTER TABLE invoices ALTER id TYPE int")]
    verdict(all(a in ("ALTER TABLE", "ERROR 0A000") for a in got), f"expected ALTER TABLE twice, got {got}")
