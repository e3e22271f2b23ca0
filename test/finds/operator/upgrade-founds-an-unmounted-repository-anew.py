#!/usr/bin/python3
"""A machine is upgraded from the release of store format 10, and comes back with its repository not mounted. No stanza may be made under the mount point, since the
points there would be gone once it is mounted. Then points must go on."""
import os

from archive_kit import listed, repository, start_archive, try_point, until

import rig
from rig import cluster, verdict

present, rig.CLEAVE = rig.CLEAVE, os.environ["CLEAVE_OF_FORMAT_10"]
with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    mount, away = conf.parent / "files", conf.parent / "away"
    start_archive(c, conf)
    old = until(lambda: try_point(c), 120)
    c("dev", "down", "--dir", c.dir)
    mount.rename(away)
    mount.mkdir()
    mount.chmod(0o777)

    rig.CLEAVE = present
    c("dev", "up", "--dir", c.dir)
    until(lambda: any(mount.iterdir()) or any("is gone" in w for w in c.status()["warnings"]), 120)
    if any(mount.iterdir()):
        verdict(False, f"expected nothing under the mount point, got {sorted(file.name for file in mount.iterdir())}")
    away.rename(mount)
    new = until(lambda: try_point(c), 120)
    verdict({old, new} <= set(got := listed(c)), f"expected the points {old} and {new}, got {got}")
