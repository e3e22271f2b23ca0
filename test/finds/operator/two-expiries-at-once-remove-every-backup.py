#!/usr/bin/python3
"""A store has two full backups. An operator takes the newer one back with `cleave pgbackrest NODE -- expire --set=LABEL`, while an ordinary expiry, here a job's,
removes the older. Both exit 0, no backup is left, and no point restores. No fault is needed. The window is as long as `verify`, which reads the whole stanza.
Breaks R2 and R16, and docs/recovery.md's "A backup expires only once a later point is whole in every store".

Cause: keeper.expire holds no lock from its look to its removal, and each of the two counts on the backup that the other takes. journal/expiry.md's argument that
expiries need not agree holds only for those that take the oldest. CONTROL=1 runs one after the other."""
from concurrent.futures import ThreadPoolExecutor

from archivekit import backups, full_backup, listed, repository, say, start_archive, try_point, until
from rig import CONTROL, cluster, verdict

with repository(fulls=1) as conf, cluster("shared", nodes=1, routers=1) as c:
    start_archive(c, conf)
    until(lambda: try_point(c))
    until(lambda: "expired backups and log" in (c.dir / "logs/shared-1.log").read_text())
    full_backup(c, "shared-1", "--no-expire-auto")
    point = until(lambda: try_point(c))
    commands = [["expire"], ["expire", "--set=" + backups(conf, "live-shared")[-1]]]
    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        for done in pool.map(lambda words: c("pgbackrest", "shared-1", "--", *words, check=False), commands):
            say(done.returncode, done.stdout, done.stderr[-300:])
    left = backups(conf, "live-shared")
    verdict(point in listed(c), f"expected the last point to stay, got the points {listed(c)} and the backups {left}")
