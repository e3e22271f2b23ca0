#!/usr/bin/python3
"""The repository keeps one differential backup, a job takes them with `cleave pgbackrest NODE -- backup --type=diff`, and there are restore points in between. None of
them expires, though each command reads the whole stanza. It says "take a later one first" of a backup that has a later one. No fault is needed.
Breaks docs/recovery.md's "takes such a point if it must".

Cause: the newest point can do without the last differential backup, but would be restored from it. keeper.canDoWithout then gives a plain error and not errNoLaterPoint,
so expireAfterPoint takes no point. CONTROL=1 takes one by hand, and expires after it."""
from archivekit import backups, repository, say, start_archive, try_point, until
from rig import CONTROL, cluster, verdict

with repository(more="repo1-retention-diff=1\n") as conf, cluster("shared", nodes=1, routers=1) as c:
    start_archive(c, conf)
    until(lambda: try_point(c))
    until(lambda: "expired backups and log" in (c.dir / "logs/shared-1.log").read_text())
    for _ in range(3):
        done = c("pgbackrest", "shared-1", "--", "backup", "--type=diff", "--start-fast")
        say(done.stderr.splitlines()[-1])
        until(lambda: try_point(c))
        if CONTROL:
            c("pgbackrest", "shared-1", "--", "expire")
    left = backups(conf, "live-shared")
    verdict(len(left) == 2, f"expected a full backup and one differential, got {left}")
