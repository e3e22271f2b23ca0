#!/usr/bin/python3
"""An external store has an asynchronous standby for its failover, and a read replica that streams from that standby. Once the replica is listed under
read_replicas, `cleave check` says that the store has no standby, and lets a group move there, where a failover can lose halves of transactions.
CONTROL=1 has the replica stream from the primary.

Breaks K3. Cause: check.checkStores takes the listed replicas that answer off the number of the primary's own standbys, whether or not they are among those.
"""
from kit import add_external, server, until
from rig import CONTROL, PG_BIN, PORT, answer, cluster, connect, plain, verdict

PREPARES = "-c max_prepared_transactions=20"
STREAMING = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND replay_lsn IS NOT NULL"


def clone(source):
    return lambda data: [f"{PG_BIN}/pg_basebackup", "-d", source, "-D", data, "-R", "-N", "-c", "fast"]


with (cluster("shared", nodes=1, routers=1) as c, plain(settings=PREPARES) as external, server(PORT + 198, clone(external), PREPARES) as standby,
      server(PORT + 197, clone(external if CONTROL else standby), PREPARES) as replica):
    add_external(c, "outside", external, "not asked for", replicas=f"127.0.0.1:{PORT + 197}")
    connect(c.routers()[0]).execute("CREATE TABLE t (n int)")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    until(lambda: answer(connect(external), STREAMING) == [(2 if CONTROL else 1,)] and answer(connect(replica), "SELECT 1 FROM cleave.meta") == [(1,)])
    report = c("check", "g", "--to", "outside", check=False)
    print(report.stdout)
    verdict("wait for no standby" in report.stdout, f"check exited {report.returncode} for a store whose commits do not wait for its standby")
