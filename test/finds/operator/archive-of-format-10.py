#!/usr/bin/python3
"""The release of store format 10 writes an encrypted archive. Today's program goes on with it, and restores its own point and that release's from the old backups."""
import os

from archive_kit import listed, repository, restore, start_archive, try_point, until

import rig
from rig import answer, cluster, connect, verdict


def point_with(n):
    connect(dsn).execute(f"BEGIN; INSERT INTO here VALUES ({n}); INSERT INTO there VALUES ({n}); COMMIT")
    return until(lambda: try_point(c), 120)


def rows_at(point, name):
    return restore(c, conf, point, name) or answer(connect(dsn), "SELECT n FROM here JOIN there USING (n) ORDER BY n")


present, rig.CLEAVE = rig.CLEAVE, os.environ["CLEAVE_OF_FORMAT_10"]
with repository("repo1-cipher-type=aes-256-cbc\nrepo1-cipher-pass=example\n") as conf, cluster(nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE here (n int PRIMARY KEY); CREATE TABLE there (n int PRIMARY KEY)")
    c.split("g", "there", "s1")
    start_archive(c, conf)
    old = point_with(1)
    backups = sorted(conf.parent.glob("files/backup/*/2*"))
    c("dev", "down", "--dir", c.dir)

    rig.CLEAVE = present
    c("dev", "up", "--dir", c.dir)
    new = point_with(2)
    got = [{old, new} <= set(listed(c)), sorted(conf.parent.glob("files/backup/*/2*")) == backups, [w for w in c.status()["warnings"] if "backups" in w],
           rows_at(old, "first"), rows_at(new, "second")]
    expected = [True, True, [], [(1,)], [(1,), (2,)]]
    verdict(got == expected, f"expected {expected}, got {got}")
