#!/usr/bin/python3
"""An external store's asynchronous replica blocks no move once it is declared, and `check` names its readers. Through a router it answers
reads, but not while it lacks a commit that the primary shows, nor while it shows one that the primary does not."""
from kit import Background, add_external, expect, finish, server, standby_reads, until
from rig import PG_BIN, PORT, answer, cluster, connect, plain

PREPARES = "-c max_prepared_transactions=20"
READ = "SELECT n FROM t"


def clone(data):
    return [f"{PG_BIN}/pg_basebackup", "-d", external, "-D", data, "-R", "-N", "-c", "fast"]


with cluster("shared", nodes=1, routers=1) as c, plain(settings=PREPARES) as external, server(PORT + 198, clone, PREPARES) as replica_dsn:
    add_external(c, "outside", external, "not asked for", replicas=f"127.0.0.1:{PORT + 198}")
    dsn, answered, primary, replica = c.routers()[0], standby_reads(c), connect(external), connect(replica_dsn, application_name="nightly report")
    connect(dsn).execute("CREATE TABLE t AS SELECT 1 n")
    c.split("g", "t", "outside")
    report = c("check", "g", "--to", "shared", check=False).stdout
    expect("its reader is named", True, "nightly report" in report and "cleave.standby" in report)

    reader = connect(dsn, options="-c cleave.standby=on")
    until(lambda: reader.execute(READ) and answered())
    replica.execute("SELECT pg_wal_replay_pause()")
    reader.execute("UPDATE t SET n = 2")
    expect("behind", [(2,)], answer(reader, READ))
    replica.execute("SELECT pg_wal_replay_resume()")
    before = answered()
    until(lambda: reader.execute(READ) and answered() > before)

    with server(PORT + 197, clone, f"{PREPARES} -c cluster_name=slow") as slow_dsn:
        slow = connect(slow_dsn)
        primary.execute("ALTER SYSTEM SET synchronous_standby_names = slow")
        primary.execute("SELECT pg_reload_conf()")
        until(lambda: answer(primary, "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
        primary.execute("CHECKPOINT")  # whose process tells the others to wait
        slow.execute("SELECT pg_wal_replay_pause()")
        until(lambda: answer(slow, "SELECT pg_get_wal_replay_pause_state()") == [("paused",)])
        commit = Background(lambda: primary.execute("SET synchronous_commit = remote_apply; UPDATE t SET n = 3"))
        until(lambda: answer(replica, READ) == [(3,)])
        expect("ahead", [[(2,)]] * 2, [answer(reader, READ), answer(connect(dsn), READ)])
        slow.execute("SELECT pg_wal_replay_resume()")
        commit.join()
        expect("afterwards", [(3,)], answer(reader, READ))
    finish()
