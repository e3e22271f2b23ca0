#!/usr/bin/python3
"""archive.name changes. Until the new archive has a restore point, `status` must say that there is none. It went by the earlier archive's last."""
from archivekit import repository, start_archive, try_point, until
from rig import cluster, verdict


def warned():
    return any("no restore point yet" in warning for warning in c.status()["warnings"])


with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    start_archive(c, conf, "old")
    until(lambda: try_point(c))
    start_archive(c, conf, "new")
    got = [until(lambda: warned() or c("restore-point", "list").stdout, 20, must=False) is not None]
    until(lambda: try_point(c))
    got.append(warned())
    verdict(got == [True, False], f"expected a warning until the new archive has a point, got {got}")
