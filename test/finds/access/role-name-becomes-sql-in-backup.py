#!/usr/bin/python3
"""A backup restores a role whose name holds a dollar quote."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import subprocess

from roles import everywhere
from rig import CONTROL, PG_BIN, cluster, connect, plain, verdict

NAME = "marker $other$ 'x" if CONTROL else "marker $create_role$ 'x"

with cluster("shared,s1", nodes=1) as c, plain() as empty:
    everywhere([c.routers()[0]], f'CREATE ROLE "{NAME}"; CREATE TABLE t AS SELECT 1 AS id')
    backup = c.dir.parent / "backup.sql"
    c("backup", backup)
    done = subprocess.run([f"{PG_BIN}/psql", "-Xq", "--dbname", empty, "--file", backup], text=True, capture_output=True, timeout=60)
    got = connect(empty).execute("SELECT to_regclass('t') IS NOT NULL, EXISTS (SELECT FROM pg_roles WHERE rolname = %s)", [NAME]).fetchone()
    verdict(got == (True, True), f"expected the table and the role to be restored, got {got}; psql said: {done.stderr.strip().splitlines()[:1]}")
