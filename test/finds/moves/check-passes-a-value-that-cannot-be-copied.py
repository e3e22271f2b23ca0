#!/usr/bin/python3
"""`cleave check` blocks a table that has a value which a copy would change, and passes the same table without that value: a jsonpath that prints as another,
an issn with an issue's number, and a time that a dropped moddatetime trigger stamped beyond its column's precision. CONTROL=1 changes nothing.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import run
from rig import answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("""CREATE EXTENSION isn; CREATE EXTENSION moddatetime; CREATE TABLE t (id int PRIMARY KEY, path jsonpath, journal issn, at timestamptz(0));
        INSERT INTO t VALUES (1, '$.a', '1436-4522', now()), (2, '(-($.a + 10)).abs() * 2', '977-1436-452-01-5', now());
        CREATE TRIGGER stamp BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION moddatetime(at)""")
    while not answer(db, "UPDATE t SET id = id WHERE id = 2 RETURNING at")[0][0].microsecond:
        pass
    db.execute("DROP TRIGGER stamp ON t")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    report = c("check", "g", "--to", "s1", check=False)
    if not report.returncode or report.stdout.count("It cannot be copied") != 3:
        verdict(False, f"expected three columns to block the move, got {report.stdout}")
    db.execute("DELETE FROM t WHERE id = 2")
    expected = answer(db, "SELECT t::text FROM t")
    verdict(run(c, "move", "g", "--to", "s1") and run(c, "flip", "g") and answer(db, "SELECT t::text FROM t") == expected, "expected the other row to arrive")
