#!/usr/bin/python3
"""A deposed primary's `backup` that wakes writes the list that it once read over its successor's, whose backup is the only one left. The cluster is lost before
the next backup mends that. The confirmed point must restore. The script writes that list itself. CONTROL=1 leaves it out."""
from archivekit import full_backup, repository, restore, start_archive, try_point, until
from rig import CONTROL, answer, cluster, connect, verdict

with repository(fulls=1) as conf, cluster("shared", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) id")
    start_archive(c, conf)
    until(lambda: try_point(c))
    lists = {file: file.read_bytes() for file in conf.parent.glob("files/backup/*/backup.info*")}
    full_backup(c)
    point = until(lambda: try_point(c))
    c("dev", "down", "--dir", c.dir)
    for file in [] if CONTROL else lists:
        file.write_bytes(lists[file])
    got = restore(c, conf, point) or answer(connect(dsn), "SELECT count(*) FROM parcels")
    verdict(got == [(1000,)], f"expected the confirmed point {point} to restore 1000 rows, got {got}")
