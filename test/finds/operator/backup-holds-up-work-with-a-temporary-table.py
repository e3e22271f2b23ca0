#!/usr/bin/python3
# Expected to fail, by a race.
"""The usual "DROP TABLE IF EXISTS report; CREATE TEMP TABLE report ..." waits for as long as `cleave backup` runs, though it changes no schema. Beside pg_dump it does not wait.

Promise: R12 (traffic goes on meanwhile).
Cause: a DROP that finds nothing is still broadcast as DDL, and waits for the lock 'cleave ddl', which backup.Write holds throughout.
The backup's pg_dump is paused, to stand for a large database. CONTROL=1 leaves the DROP out."""
import signal
import subprocess

from check_kit import SCHEMA
from rig import CLEAVE, CONTROL, answer, cluster, connect, family, having_title, send, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute(SCHEMA + "".join(f"CREATE TABLE t{n} (id serial PRIMARY KEY);" for n in range(420)))
    c.split("g", "orders", "s1")
    conn.execute("SET statement_timeout = '5s'")
    with subprocess.Popen([CLEAVE, "backup", c.dir / "shop.sql"], env=c.env) as backup:
        while not (dump := having_title(family(backup.pid), "/pg_dump")):
            assert backup.poll() is None, "missed pg_dump"
        send(dump, signal.SIGSTOP)
        got = answer(conn, ("" if CONTROL else "DROP TABLE IF EXISTS report; ") + "CREATE TEMP TABLE report AS TABLE customers")
        send(dump, signal.SIGCONT)
    verdict(not got.startswith("ERROR"), f"beside the backup it gets {got}")
