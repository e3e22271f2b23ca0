#!/usr/bin/python3
"""Two full backups are kept. Some bytes of the second rot, and a third is taken. The first must stay, since the points after the second now rest on it, and a
restore must fall back on it. CONTROL=1 leaves the bytes alone."""
from archivekit import NO_RETRY, backups, full_backup, repository, restore, rot, say, start_archive, try_point, until
from rig import CONTROL, answer, cluster, connect, verdict

with repository(more=NO_RETRY) as conf, cluster("shared", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    start_archive(c, conf)
    until(lambda: try_point(c))
    full_backup(c)
    connect(dsn).execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) id")
    point = until(lambda: try_point(c))
    first, second = backups(conf, "live-shared")
    if not CONTROL:
        rot(conf.parent / "files/backup/live-shared" / second / "bundle/1")
    say(full_backup(c))
    got = [first in backups(conf, "live-shared")]
    got.append(restore(c, conf, point) or answer(connect(dsn), "SELECT count(*) FROM parcels"))
    verdict(got == [not CONTROL, [(1000,)]], f"expected the point after the second backup to restore 1000 rows, got {got}")
