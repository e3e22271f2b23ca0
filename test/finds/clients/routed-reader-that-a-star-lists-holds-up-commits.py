#!/usr/bin/python3
# Expected to fail.
"""An external store has synchronous_standby_names = '*'. A routed reader that has connected before its standby gets its events.

Cause: PostgreSQL waits for the first such WAL sender, which is the reader's, and a router gives the reader nothing before a later commit.
So all commits wait until the router gives the store up. cleave.is_named_as_standby lets a star pass. CONTROL=1 connects the reader to the store itself."""
import subprocess
import time

from feedkit import until
from rig import CONTROL, PG_BIN, answer, cluster, connect, plain, verdict

with cluster("shared", nodes=1, routers=1) as c, plain(settings="-c max_prepared_transactions=20 -c wal_level=logical") as target:
    direct = connect(target)
    direct.execute("CREATE ROLE keeper SUPERUSER LOGIN PASSWORD 'pw'")
    c("dev", "down", "--dir", c.dir)
    file = c.dir / "cluster.yaml"
    indent = file.read_text().split("stores:\n")[1].split("-")[0]
    file.write_text(file.read_text().replace("\nrouters:", f"\n{indent}- {{name: outside, external: '{target.replace('app@', 'keeper:pw@')}'}}\nrouters:"))
    c("dev", "up", "--dir", c.dir)
    direct.execute("SELECT pg_create_logical_replication_slot('search', 'test_decoding')")
    source = target if CONTROL else c.routers()[0] + "&options=--cleave.store%3Doutside"
    senders, feed = [], c.dir.parent / "feed"
    try:
        for argv in ["pg_recvlogical", "--start", "-n", "-S", "search", "-f", feed, "-s", "1", "-F", "1", "-d", source], ["pg_receivewal", "--synchronous", "-D", c.dir.parent, "-d", target]:
            senders.append(subprocess.Popen([f"{PG_BIN}/{argv[0]}", *argv[1:]]))
            assert until(lambda: answer(direct, "SELECT 1 FROM pg_stat_replication WHERE application_name ~ %s AND flush_lsn IS NOT NULL", [argv[0]]))
        direct.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
        direct.execute("SELECT pg_reload_conf()")
        assert until(lambda: answer(direct, "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
        start = time.monotonic()
        direct.execute("SELECT pg_logical_emit_message(true, 'order', '')")
        took = time.monotonic() - start
        until(lambda: "prefix: order" in feed.read_text() or senders[0].poll() is not None)
        served = senders[0].poll() is None and "prefix: order" in feed.read_text()
    finally:
        for sender in senders:
            sender.kill()
        direct.execute("ALTER SYSTEM RESET synchronous_standby_names")
        direct.execute("SELECT pg_reload_conf()")
    verdict(served, f"the commit took {took:.1f} s, and the reader was {'served' if served else 'cut off'}")
