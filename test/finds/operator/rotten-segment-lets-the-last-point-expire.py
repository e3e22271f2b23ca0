#!/usr/bin/python3
"""One full backup is kept. The segment in which a new one ends rots before the expiry, so no point after it can be restored. The earlier backup and its point must stay.
A further backup makes both expire. CONTROL=1 leaves the bytes alone."""
from archivekit import backups, full_backup, listed, repository, rot, say, start_archive, try_point, until
from rig import CONTROL, cluster, verdict

with repository(fulls=1) as conf, cluster("shared", nodes=1, routers=1) as c:
    start_archive(c, conf)
    point = until(lambda: try_point(c))
    until(lambda: "expired backups and log" in (c.dir / "logs/shared-1.log").read_text())
    full_backup(c, "shared-1", "--no-expire-auto")
    segment = max(conf.parent.glob("files/archive/*/*/*/*-*.lz4"))
    until(lambda: try_point(c))
    if not CONTROL:
        rot(segment)
    done = c("pgbackrest", "shared-1", "--", "expire", check=False)
    say(done.stdout, done.stderr)
    got = [done.returncode != 0, point in listed(c)]
    full_backup(c)
    got.append(len(backups(conf, "live-shared")))
    verdict(got == [not CONTROL, not CONTROL, 1], f"expected a refusal, the earlier point, and one backup in the end, got {got}")
