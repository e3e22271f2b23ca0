#!/usr/bin/python3
# Expected to fail.
"""After archive.name has changed, as a restore or a new cipher demands, the operator trims the earlier archive:
`cleave pgbackrest NODE -- expire --stanza=old-shared --repo1-retention-full=1`. The command shows a dry run of the old stanza, exits 0, and removes a backup and
log of the LIVE stanza instead. Its confirmed restore points are gone for good. No fault is needed. CONTROL=1 adds --dry-run.

Breaks R1 and R16 (P1 for a restored cluster). Cause: ops/recovery/expire.go, eachRepository, passes only --repo, --set and --repoN-retention-* to the run that
decides what is removed, and always takes the node's own stanza. holder.go, Run, gives all the options to the dry run that it shows.
"""
from archivekit import backups, listed, repository, restore, say, start_archive, try_point, until
from rig import CONTROL, answer, cluster, connect, verdict

with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) id")
    start_archive(c, conf, "old")
    until(lambda: try_point(c))
    start_archive(c, conf, "live")
    point = until(lambda: try_point(c))
    connect(dsn).execute("DELETE FROM parcels")  # the mistake that the point is there for
    until(lambda: c("pgbackrest", "shared-1", "--", "backup", "--type=full", "--start-fast", check=False).returncode == 0)
    assert point in listed(c)
    say("live backups:", backups(conf, "live-shared"))
    done = c("pgbackrest", "shared-1", "--", "expire", "--stanza=old-shared", "--repo1-retention-full=1", *["--dry-run"] * CONTROL, check=False)
    say("exit", done.returncode, done.stdout, done.stderr)
    say("live backups:", backups(conf, "live-shared"))
    got = restore(c, conf, point) or answer(connect(dsn), "SELECT count(*) FROM parcels")
    verdict(got == [(1000,)], f"expected the live archive's point {point} to restore 1000 rows, got {got}")
