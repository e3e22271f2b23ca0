#!/usr/bin/python3
"""An external store's URL has target_session_attrs=read-write, as libpq's URLs of a primary often do. cleave still reaches its read replica.
CONTROL=1 leaves the parameter out."""
from kit import add_external, server, until
from rig import CONTROL, PG_BIN, PORT, answer, cluster, connect, plain, verdict

PREPARES = "-c max_prepared_transactions=20"


def clone(data):
    return [f"{PG_BIN}/pg_basebackup", "-d", external, "-D", data, "-R", "-N", "-c", "fast"]


with cluster("shared", nodes=1, routers=1) as c, plain(settings=PREPARES) as external, server(PORT + 198, clone, PREPARES) as replica:
    add_external(c, "outside", external + ("" if CONTROL else "?target_session_attrs=read-write"), "not asked for", replicas=f"127.0.0.1:{PORT + 198}")
    connect(c.routers()[0]).execute("CREATE TABLE t (n int)")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    until(lambda: answer(connect(external), "SELECT 1 FROM pg_stat_replication WHERE state = 'streaming' AND replay_lsn IS NOT NULL")
          and answer(connect(replica), "SELECT 1 FROM cleave.meta") == [(1,)])
    report = c("check", "g", "--to", "outside", check=False)
    print(report.stdout)
    verdict(report.returncode == 0, f"check exited {report.returncode} for a store whose only standby is a listed replica")
