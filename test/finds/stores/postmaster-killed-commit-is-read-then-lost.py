#!/usr/bin/python3
"""A row that a read has shown survives a failover, although the primary's postmaster alone was killed, as by the OOM killer, while
its writer was waiting for the standbys. CONTROL=1 kills all of the node's processes, backends first.
"""
# Judges time.
import pathlib
import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from helpers import Background, Isolation, children
from rig import CONTROL, answer, cluster, connect, send, verdict

with cluster("shared", routers=1) as c:
    dsn = c.routers()[0]
    writer, reader = connect(dsn), connect(dsn)
    writer.execute("""CREATE TABLE t (v int); INSERT INTO t VALUES (0);
        CREATE FUNCTION busy(rounds int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN FOR i IN 1..rounds LOOP EXIT WHEN (SELECT v FROM t) = 1; END LOOP; RETURN (SELECT v FROM t); END $$""")
    primary, watcher = Isolation(c, "shared"), connect(c.primary("shared")["dsn"])
    reader.execute("BEGIN; SELECT busy(1)"), writer.execute("BEGIN; UPDATE t SET v = 1")
    read = Background(lambda: reader.execute("SELECT busy(3000000)").fetchall())
    time.sleep(0.1)
    primary.cut()  # its log no longer gets out
    commit = Background(lambda: writer.execute("COMMIT").statusmessage)
    while not watcher.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'app'").rowcount:
        assert commit.is_alive(), "the commit never waited for the standbys"
    assert read.is_alive(), "the read has ended too soon"
    send(children(primary.postmaster)[::-1] * CONTROL + [primary.postmaster], signal.SIGKILL)
    read.join(), commit.join()
    final = answer(connect(dsn), "TABLE t")
    verdict(read.result != [(1,)] or final == [(1,)], f"the read gave {read.result}, the COMMIT {commit.result}, and the table then has {final}")
