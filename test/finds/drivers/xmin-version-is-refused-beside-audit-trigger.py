#!/usr/bin/python3
"""Optimistic locking by xmin works on a moved table whose audit trigger stores txid_current().

CONTROL=1 leaves the transaction's id out of the trigger.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute(f"""CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1); CREATE TABLE t_audit (tx bigint);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO t_audit VALUES ({"0" if CONTROL else "txid_current()"}); RETURN NULL; END';
        CREATE TRIGGER audit AFTER INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION audit()""")
    c.split("g", "t,t_audit", "s1")
    version = answer(db, "SELECT xmin FROM t")[0][0]
    got = [answer(db, sql) for sql in (f"UPDATE t SET n = 2 WHERE id = 1 AND xmin = '{version}' RETURNING xmin", "INSERT INTO t VALUES (2, 2) RETURNING xmin")]
    verdict(all(isinstance(rows, list) and len(rows) == 1 for rows in got), f"the update and the insert got {got}")
