#!/usr/bin/python3
"""In a store with wal_level = logical, a crashed primary's rewind always fails. Its data is deleted, and it clones the whole store, so that each such failover
leaves a large store for hours with two copies, and one restart away from an outage.

Promise: stores.md (a node that returns rewinds; wal_keep_size lets it catch up "without a clone").
Cause: Server.Rewind first replays the log with `postgres --single`, which reads initdb's postgresql.conf, with wal_level = replica. That refuses to start
beside the slot cleave_keeper, which every such node has. Server.build then removes the directory.
CONTROL=1 leaves wal_level alone."""
import re
import signal
import time

from archive_kit import stop, whole
from rig import CONTROL, cluster, connect, having_title, send, verdict

with cluster("shared", nodes=3, routers=1) as c:
    file = c.dir / "cluster.yaml"
    if not CONTROL:
        c("dev", "down", "--dir", c.dir)
        file.write_text(re.sub(r"(?m)^( *)- name: shared\n", r"\g<0>\1  settings: {wal_level: logical}\n", file.read_text()))
        c("dev", "up", "--dir", c.dir)
    time.sleep(15)
    whole(c)
    primary = c.primary("shared")
    conn = connect(primary["dsn"])
    conn.execute("CREATE TABLE t (n int)")
    pids = c.pids(primary["name"])
    send(having_title(pids, "walsender"), signal.SIGSTOP)  # as under load, it crashes with log that it has yet to send
    conn.execute("SET synchronous_commit = local; INSERT INTO t VALUES (1)")
    send(pids, signal.SIGKILL)
    stop(c, primary["name"])
    time.sleep(3)
    log = c.dir / f"logs/{primary['name']}.log"
    before = len(log.read_text())
    c.start(primary["name"])
    whole(c)
    text = log.read_text()[before:]
    print(*[line[:400] for line in text.splitlines() if "rebuilding" in line or "failed in its task" in line], sep="\n")
    methods = re.findall(r"method=(\S+)", text)
    assert methods, "the log has not forked"
    verdict(methods == ["rewind"], f"the node came back by {methods}")
