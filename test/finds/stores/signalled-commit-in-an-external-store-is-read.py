#!/usr/bin/python3
# Expected to fail, by a race.
"""An external store's standby hears nothing, and a commit gets SIGINT. A router shows no row that a failover to that standby would lose. CONTROL=1 sends no signal."""
import contextlib
import signal
import subprocess
import tempfile
import time

from helpers import Background, add_external, busy, until
from rig import CONTROL, PG_BIN, answer, cluster, connect, plain, send, verdict

with cluster("shared", nodes=1, routers=1) as c, plain(settings="-c max_prepared_transactions=20") as external, contextlib.ExitStack() as stack:
    direct = connect(external)
    logs = stack.enter_context(tempfile.TemporaryDirectory())
    standby = subprocess.Popen([f"{PG_BIN}/pg_receivewal", "-d", external, "-D", logs, "--synchronous"], stderr=subprocess.DEVNULL)
    stack.callback(standby.kill)
    direct.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
    direct.execute("SELECT pg_reload_conf()")
    until(lambda: direct.execute("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'").rowcount, 30, "no standby")
    add_external(c, "outside", external, "not asked for")
    dsn = c.routers()[0]
    reader, writer = connect(dsn), connect(external)
    reader.execute("CREATE TABLE t (n int)")
    c.split("g", "t", "outside")
    shown = []
    with busy(dsn, "SELECT count(*) FROM t"):
        for n in range(20):  # the read must come before the lease has run out
            reader.execute("TABLE t")
            send([standby.pid], signal.SIGSTOP)
            commit = Background(lambda: writer.execute(f"INSERT INTO t VALUES ({n})"))
            until(lambda: direct.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = %s", [writer.info.backend_pid]).rowcount, 30, "no wait")
            send([] if CONTROL else [writer.info.backend_pid], signal.SIGINT)
            time.sleep(0.02)
            read = Background(lambda: answer(reader, f"SELECT n FROM t WHERE n = {n}"))
            read.join(0.25)
            shown = read.result
            send([standby.pid], signal.SIGCONT)
            read.join(30)
            commit.join(30)
            if shown == [(n,)]:
                verdict(False, "a router has shown a row that the standby lacked")
    verdict(True, "no row was shown before the standby had it")
