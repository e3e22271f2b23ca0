#!/usr/bin/python3
"""From 2.61, pgBackRest's expiry removes the history file of the oldest backup's timeline. A point on that timeline must still restore, to a store that can fail over."""
from archive_kit import repository, restore, start_archive, try_point, until, whole
from rig import answer, cluster, connect, verdict

with repository() as conf, cluster("shared", routers=1) as c:
    dsn = c.routers()[0]
    start_archive(c, conf)
    whole(c)
    until(lambda: try_point(c))
    connect(dsn).execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) id")
    point = until(lambda: try_point(c))
    c("dev", "down", "--dir", c.dir)
    for file in conf.parent.glob("files/archive/*/*/*.history"):
        file.unlink()
    if complaint := restore(c, conf, point):
        verdict(False, complaint)
    whole(c)
    c("switchover", "shared")
    whole(c)
    until(lambda: try_point(c))
    got = answer(connect(dsn), "SELECT count(*) FROM parcels")
    verdict(got == [(1000,)], f"expected 1000 rows, got {got}")
