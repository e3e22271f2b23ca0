#!/usr/bin/python3
"""vacuumdb --analyze, the usual nightly job, lists every table in pg_class and sends VACUUM for each. It stops at the first of cleave's own, with 42501.

Promise: E10, and the brief's unmodified applications. sql.md gives the 42501, but no page says that vacuumdb fails, or what to use.
Cause: dispatchOnce (router/front/dispatch.go) refuses maintenance of a table that the catalog shows. CONTROL=1 names the table.
"""
import subprocess

from pair import pair
from rig import CONTROL, PG_BIN

with pair("CREATE TABLE a_t (id int PRIMARY KEY); INSERT INTO a_t SELECT generate_series(1, 1000)", s2="") as p:
    got, expected = (subprocess.run([f"{PG_BIN}/vacuumdb", "--analyze", "-d", dsn] + ["-t", "a_t"] * CONTROL, timeout=100).returncode for dsn in p.dsns)
    p.judge("vacuumdb's exit code", expected, got)
    p.compare("SELECT vacuum_count FROM pg_stat_user_tables WHERE relname = 'a_t'")
    p.finish()
