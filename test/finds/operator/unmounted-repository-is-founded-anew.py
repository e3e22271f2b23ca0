#!/usr/bin/python3
"""The repository's file system is not mounted, as after a reboot, so its path is an empty folder. pgBackRest by itself then refuses every push, and the log is kept.
cleave makes a new stanza in that folder, backs the store up to it, and confirms restore points there with no warning. Once the mount is back, they are gone.

Breaks docs/recovery.md ("while the repository is out of reach, the log gathers on every node's disk"), and the confirmation of a point.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from archive_kit import repository, say, start_archive, stop, try_point, until, whole
from rig import CONTROL, cluster, verdict

with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    mount, away = conf.parent / "files", conf.parent / "away"
    start_archive(c, conf)
    whole(c)
    until(lambda: try_point(c))
    stop(c, "shared-1")
    if not CONTROL:
        mount.rename(away)
        mount.mkdir()
        mount.chmod(0o777)
    c.start("shared-1")
    whole(c)
    point = until(lambda: try_point(c, 30), 30, must=False)
    say("confirmed", point, "with warnings", c.status()["warnings"])
    if not CONTROL:
        mount.rename(conf.parent / "hidden")
        away.rename(mount)
    listed = c("restore-point", "list").stdout.split()[::2]
    verdict(not point or point in listed, f"expected no point while the repository is away, or {point} among the listed ones, got {listed}")
