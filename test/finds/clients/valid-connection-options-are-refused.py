#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A router admits the clients that PostgreSQL 18 does, and reads their options as that does."""
import os
import pathlib
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import PG_BIN, cluster, connect, plain, verdict

SHOW = "SELECT current_setting(name) FROM unnest('{datestyle,work_mem,enable_seqscan,enable_hashjoin,application_name}'::text[]) name"
ALIKE = [  # each is the connection's parameters, and PGDATESTYLE
    ("min_protocol_version=3.2", ""), ("replication=false", ""), ("replication=0", ""), ("options=-e", ""), ("options=-e", "SQL"),
    ("options='-c datestyle=german'", "ISO"), ("options='-c datestyle=sql,ymd -e'", ""), ("options='-eS 2048 -fs -f h -E'", ""),
    (r"options='-cwork_mem=3MB --enable-seqscan=off -c a.b=c\\ d'", ""), ("options=--", ""), ("options=-x", ""), ("options=work_mem=3MB", ""), ("options=-fz", "")]


def psql(dsn: str, parameters: str, sql: str, datestyle: str = "") -> subprocess.Popen:
    info = connect(dsn).info
    target = f"host={info.host} port={info.port} user={info.user} dbname={info.dbname} password='{info.password}' {parameters}"
    return subprocess.Popen([f"{PG_BIN}/psql", "-XAtc", sql, target], env=os.environ | ({"PGDATESTYLE": datestyle} if datestyle else {}),
                            text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def said(client: subprocess.Popen) -> str:
    return client.communicate(timeout=30)[0].split("failed: ")[-1].split("\nHINT")[0].strip()


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    router, wrong = c.routers()[0], []
    for parameters, datestyle in ALIKE:
        got, expected = (said(psql(dsn, "sslmode=disable " + parameters, SHOW, datestyle)) for dsn in (router, reference))
        if got != expected:
            wrong.append(f"{parameters}: expected {expected!r}, got {got!r}")
    sleeper, watcher = psql(router, "sslmode=require sslnegotiation=direct channel_binding=require min_protocol_version=3.2", "SELECT pg_sleep(20)"), connect(router)
    while sleeper.poll() is None and not watcher.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount:
        time.sleep(0.05)
    sleeper.send_signal(signal.SIGINT)
    if "due to user request" not in (got := said(sleeper)):
        wrong.append(f"a cancel under direct TLS and protocol 3.2: {got}")
    verdict(not wrong, "\n".join(wrong) or "all were admitted")
