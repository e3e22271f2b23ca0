#!/usr/bin/python3
"""An update by key runs ahead of its barrier. Its row must still have the transaction's id as its xmin, and a short lock_timeout must not
run out behind a transaction that has committed. A hot row's holder may instead be refused that xmin.
"""
import os
import pathlib
import signal
import sys
import tempfile

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "hot"))
from crowd import STOCK, Client, heat, run
from rig import cluster, connect, send, verdict
from turns import until

TABLES = ["far", "first", "missed", "later", "seen"]
SCHEMA = STOCK + "".join(f"CREATE TABLE {t} (id int PRIMARY KEY, n int); INSERT INTO {t} VALUES (1, 0);" for t in TABLES)
HOLD = "SELECT FROM stock WHERE id = 1 FOR UPDATE"

with tempfile.TemporaryDirectory() as folder:
    os.environ["CLEAVE_CRASHPOINTS"], points = folder, pathlib.Path(folder)
    with cluster("shared,s1", nodes=1) as c:
        writer, router = c.routers()
        connect(router).execute(SCHEMA)
        c.split("far", "far", "s1")
        run(router, ["SELECT xmin FROM seen"])

        def beside_a_decided(table: str, change: str, statements: list[str]) -> object:
            """The last statement's answer, while a change of its table is decided in the other store and still prepared in this one."""
            client = Client(writer)
            for sql in "BEGIN", "UPDATE far SET n = n + 1 WHERE id = 1", change.format(table):
                client(sql).result()
            (points / "commit.decided").write_text("wait")
            commit = client("COMMIT", 0)
            until(lambda: list(points.glob("commit.decided.*")), "nothing was decided")
            answers = run(router, ["BEGIN", *(sql.format(table) for sql in statements), "ROLLBACK"])
            for hit in points.glob("commit.decided.*"):
                send([int(hit.suffix[1:])], signal.SIGCONT)
                hit.unlink()
            assert commit.result() == "COMMIT"
            return answers[-2]

        ADD, BUMP = "INSERT INTO {} VALUES (2, 0)", "UPDATE {} SET n = n + 1 WHERE id = 1"
        OWN = "SELECT count(*) FROM {} WHERE xmin = pg_current_xact_id()::xid"
        got = {
            "a first update": beside_a_decided("first", ADD, [BUMP, OWN]),
            "one that must run again": beside_a_decided("missed", ADD, ["UPDATE {} SET n = 1 WHERE id = 2", OWN]),
            "a lock_timeout": beside_a_decided("first", BUMP, ["SET LOCAL lock_timeout = 20", "UPDATE {} SET n = n WHERE id = 1 RETURNING n"]),
        }
        heat(router)
        got["a holder's, if xmin has been read"] = beside_a_decided("seen", ADD, [HOLD, BUMP, OWN])
        heat(router)
        if (unread := beside_a_decided("later", ADD, [HOLD, BUMP, OWN])) != "ERROR 0A000":
            got["a holder's"] = unread
        wrong = {name: rows for name, rows in got.items() if rows != [(1,)]}
        verdict(not wrong, f"{len(wrong)} cases differ from one PostgreSQL {wrong}")
