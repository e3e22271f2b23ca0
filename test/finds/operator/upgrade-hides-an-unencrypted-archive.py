#!/usr/bin/python3
"""The release of store format 10 ignored a cipher in conf.d, and wrote its archive without. Today's program must encrypt all that it adds, say that the rest is not encrypted,
and restore that release's point and its own, which must outlast the earlier files. The restored cluster's new archive must be encrypted."""
import os
import shutil

from archive_kit import listed, repository, restore, start_archive, try_point, until

import rig
from rig import answer, cluster, connect, verdict


def point_with(n):
    connect(dsn).execute(f"INSERT INTO orders VALUES ({n})")
    return until(lambda: try_point(c), 120)


def rows_at(point, name):
    return restore(c, conf, point, name) or answer(connect(dsn), "SELECT n FROM orders ORDER BY n")


present, rig.CLEAVE = rig.CLEAVE, os.environ["CLEAVE_OF_FORMAT_10"]
with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    (conf.parent / "conf.d").mkdir()
    (conf.parent / "conf.d/secret.conf").write_text("[global]\nrepo1-cipher-type=aes-256-cbc\nrepo1-cipher-pass=example\n")
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE orders (n int)")
    start_archive(c, conf)
    old = point_with(1)
    c("dev", "down", "--dir", c.dir)

    rig.CLEAVE = present
    if old not in (got := c("restore-point", "list", check=False)).stdout:
        verdict(False, f"expected the point {old} in the list, got {got.stdout + got.stderr!r}")
    c("dev", "up", "--dir", c.dir)
    until(lambda: len(list(conf.parent.glob("files/backup/*/latest"))) > 1, 90, must=False)
    before = set(conf.parent.glob("files/*/*/*/*/*"))
    new = point_with(2)
    added = {file.read_bytes()[:8] for file in set(conf.parent.glob("files/archive/*/*/*/*")) - before if file.suffix != ".tmp"}
    warned = until(lambda: any("not encrypted" in w for w in c.status()["warnings"]), 90, must=False)
    got = [{old, new} <= set(listed(c)), warned, added, rows_at(old, "first")]
    for folder in conf.parent.glob("files/*/live-shared"):
        shutil.rmtree(folder)
    got.append(rows_at(new, "second"))
    until(lambda: try_point(c), 120)
    got.append((conf.parent / "files/backup/second-shared/backup.info").read_bytes()[:8])
    expected = [True, True, {b"Salted__"}, [(1,)], [(1,), (2,)], b"Salted__"]
    verdict(got == expected, f"expected {expected}, got {got}")
