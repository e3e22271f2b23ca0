#!/usr/bin/python3
"""A released store of several nodes with `wal_level: logical` (which `cleave init` writes for every store if the database has it) never again removes any log, so its disks fill and
it stops. Breaks deploy.md ("becomes a plain database") and feeds.md
(cleave_keeper holds "a minute more of log than the slowest reader needs").
By the code, a dropped slot is back in a second, and the store's feeds no longer outlast a failover either.

The node's leadSlots makes slot cleave_keeper, and then fails at cleave.keep_slots(), which the release has dropped, so it never reaches advanceKeeper.
FollowSlots fails at cleave.slots in the same way. CONTROL=1 does not release the store.
"""
import sys
import time

sys.dont_write_bytecode = True
from opskit import own_file, release, say, use_secret_file, with_settings
from rig import CONTROL, cluster, connect, verdict

with cluster(routers=1) as c:
    use_secret_file(c, with_settings("s1", "{wal_level: logical}"))
    connect(c.routers()[0]).execute("CREATE TABLE mail (body text)")
    c.split("mail", "mail", "s1")
    team = connect(c.primary("s1")["dsn"])
    with own_file(c, "s1") as theirs:
        assert CONTROL or not release(c, theirs)
        team.execute("INSERT INTO mail VALUES ('first')")
        since, end = team.execute("SELECT pg_current_wal_lsn()").fetchone()[0], time.monotonic() + 240
        while time.monotonic() < end:
            team.execute("TRUNCATE mail; INSERT INTO mail SELECT repeat('x', 1000) FROM generate_series(1, 2000)")
            team.execute("CHECKPOINT")
            held = team.execute("SELECT slot_name, pg_size_pretty(pg_current_wal_lsn() - restart_lsn) FROM pg_replication_slots WHERE restart_lsn < %s", [since]).fetchall()
            if not held:
                break
            time.sleep(5)
        say("done")
        verdict(not held, f"slots that still hold the log of four minutes ago, with no reader: {held}")
