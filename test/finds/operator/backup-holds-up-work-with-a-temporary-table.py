#!/usr/bin/python3
"""The usual "DROP TABLE IF EXISTS report; CREATE TEMP TABLE report ..." waits for as long as `cleave backup` runs, though it changes no schema. Beside pg_dump it does not wait.

Promise: R12 (traffic goes on meanwhile).
Cause: a DROP that finds nothing was broadcast as DDL, and waited for the lock 'cleave ddl', which backup.Write holds throughout.
The backup's pg_dump is held at a catalog that it alone reads, to stand for a large database. CONTROL=1 leaves the DROP out."""
import subprocess
import time

from check_kit import SCHEMA
from rig import CLEAVE, CONTROL, answer, cluster, connect, verdict

VOID = "CREATE TABLE IF NOT EXISTS orders (); DROP VIEW IF EXISTS public.v, nowhere.v; DROP TABLE IF EXISTS report; "

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute(SCHEMA + "CREATE TABLE t1 ()")
    c.split("g", "orders", "s1")
    conn.execute("SET statement_timeout = '5s'")
    direct = connect(c.primary("shared")["dsn"])
    direct.execute("BEGIN; LOCK pg_conversion")
    with subprocess.Popen([CLEAVE, "backup", c.dir / "shop.sql"], env=c.env) as backup:
        while not direct.execute("SELECT FROM pg_locks WHERE relation = 'pg_conversion'::regclass AND NOT granted").rowcount:
            assert backup.poll() is None, "missed pg_dump"
            time.sleep(0.01)
        got = answer(conn, ("" if CONTROL else VOID) + "CREATE TEMP TABLE report AS TABLE customers")
        conn.execute("SET lock_timeout = '100ms'")
        real = [answer(conn, sql) for sql in ("DROP TABLE IF EXISTS missing, t1", "CREATE TABLE IF NOT EXISTS missing ()")]
        direct.execute("ROLLBACK")
    verdict(not got.startswith("ERROR") and real == ["ERROR 55P03"] * 2, f"beside the backup it gets {got}, and real changes get {real}")
