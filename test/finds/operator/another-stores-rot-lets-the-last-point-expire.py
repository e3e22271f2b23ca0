#!/usr/bin/python3
"""Two stores keep one full backup each. In the second, a segment rots, so no later point can be restored, and that store's expiry rightly refuses. The first store's
expiry then removes the backup of the last point that could. The archive had a sound point until that command, and has none after it, though one is listed.
Breaks R2, and docs/recovery.md's "A backup expires only once a later point is whole in every store, and pgBackRest's `verify` has read what stays".

Cause: keeper.canDoWithout verifies only the node's own stanza. It takes the other stores' part of the point by names and sizes, and what their `verify` has found is kept
in no repository. CONTROL=1 leaves the first store's expiry out."""
from archivekit import full_backup, listed, repository, restore, rot, say, start_archive, try_point, until
from rig import CONTROL, cluster, connect, verdict

with repository(fulls=1) as conf, cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE t (id int PRIMARY KEY)")
    c.split("g", "t", "s1")
    start_archive(c, conf)
    until(lambda: try_point(c))
    for node in "shared-1", "s1-1":
        until(lambda: "expired backups and log" in (c.dir / f"logs/{node}.log").read_text())
    full_backup(c, "s1-1", "--no-expire-auto")
    segment = max(conf.parent.glob("files/archive/live-s1/*/*/*-*.lz4"))
    full_backup(c, "shared-1", "--no-expire-auto")
    until(lambda: try_point(c))
    rot(segment)
    for node in ["s1-1"] if CONTROL else ["s1-1", "shared-1"]:
        done = c("pgbackrest", node, "--", "expire", check=False)
        say(node, done.returncode, done.stdout, done.stderr[-300:])
    points = listed(c)
    complaint = restore(c, conf, points[0])  # every later one needs the rotten segment
    verdict(complaint is None, f"expected the first of {points} to restore, got {complaint}")
