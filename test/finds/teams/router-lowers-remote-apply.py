#!/usr/bin/python3
"""A database has synchronous_commit = remote_apply, so that its applications find on the standby whatever they have committed. Once it is adopted, and before
any move, a commit through a router returns while the standby has yet to replay it, and the read there gives the old value. SHOW still says remote_apply.
CONTROL=1 commits on a direct connection.

Breaks T1 and B13, though docs/sessions.md says that the setting changes nothing.
Cause: xact.replicate and cleave.pass_gate set synchronous_commit to on whatever it was, so they lower it too.
"""
import time

from kit import Background, server, until
from rig import CONTROL, PG_BIN, PORT, answer, connect, verdict
from tools import ops

PREPARES = "-c max_prepared_transactions=100"


def clone(data):
    return [f"{PG_BIN}/pg_basebackup", "-d", url, "-D", data, "-R", "-N", "-c", "fast"]


with ops.server(PORT + 190) as url, server(PORT + 191, clone, f"{PREPARES} -c cluster_name=standby"), ops.adopted() as c:
    primary, standby = connect(url), connect(url.replace(f":{PORT + 190}/", f":{PORT + 191}/"))
    primary.execute("CREATE TABLE t AS SELECT 1 n")
    for setting in "synchronous_standby_names = standby", "synchronous_commit = remote_apply":
        primary.execute(f"ALTER SYSTEM SET {setting}")
    primary.execute("SELECT pg_reload_conf()")
    until(lambda: answer(primary, "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
    primary.execute("CHECKPOINT")  # whose process tells the others to wait
    c.init(url)
    c.run(180)
    writer = connect(url if CONTROL else c.router())
    assert answer(writer, "SHOW synchronous_commit") == [("remote_apply",)]
    until(lambda: answer(writer, "UPDATE t SET n = 1") == "UPDATE 1" and answer(standby, "TABLE t") == [(1,)])
    standby.execute("SELECT pg_wal_replay_pause()")
    until(lambda: answer(standby, "SELECT pg_get_wal_replay_pause_state()") == [("paused",)])
    client = Background(lambda: (writer.execute("UPDATE t SET n = 2"), standby.execute("TABLE t").fetchall())[1])
    until(lambda: not client.is_alive() or answer(primary, """SELECT 1 FROM pg_stat_activity
        WHERE wait_event = 'SyncRep' AND backend_xid::text = (SELECT xmax::text FROM t) AND query_start < now() - '3 s'::interval"""))
    time.sleep(1)
    connect(url.replace(f":{PORT + 190}/", f":{PORT + 191}/")).execute("SELECT pg_wal_replay_resume()")
    client.join()
    verdict(client.result == [(2,)], f"after its commit of 2, the client read {client.result} on the standby")
