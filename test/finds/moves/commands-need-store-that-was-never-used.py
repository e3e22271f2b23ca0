#!/usr/bin/python3
"""While a store is down that has never been given the schema, processes that have never heard from it run DDL, move a table that has a
foreign key there and back, reconcile and take a backup. CONTROL=1 leaves it up.
"""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, verdict


def command(*argv: object) -> str:
    try:
        done = c(*argv, check=False, timeout=60)
    except subprocess.TimeoutExpired:
        return "no answer"
    return done.stderr[-200:] if done.returncode else "done"


def restart_router() -> psycopg.Connection:
    c.kill("router-1")
    while True:
        try:
            return connect(dsn)
        except psycopg.OperationalError:
            c("dev", "start", "router-1", "--dir", c.dir, check=False)  # the old one may not have ended yet


with cluster("shared,s1,spare", nodes=1, routers=1) as c:
    dsn, backup = c.routers()[0], c.dir.parent / "backup.sql"
    connect(dsn).execute("CREATE TABLE parent (k int PRIMARY KEY); CREATE TABLE t (k int PRIMARY KEY REFERENCES parent)")
    connect(dsn).execute("INSERT INTO parent VALUES (4711); INSERT INTO t VALUES (4711)")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    if not CONTROL:
        c.kill("spare-1")
    db = restart_router()
    got = {"DDL": answer(db, "ALTER TABLE t ADD n int") == "ALTER TABLE" and "done", "move": command("move", "g", "--to", "s1")}
    got |= {"reconcile": command("reconcile"), "backup": command("backup", backup), "abort": command("abort", "g")}
    got["keys"] = answer(db, "INSERT INTO t VALUES (1)") == "ERROR 23503" and "done"
    verdict(set(got.values()) == {"done"} and backup.read_text().count("\n4711") == 2, f"the steps gave {got}")
