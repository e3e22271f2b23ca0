#!/usr/bin/python3
"""The nodes' directories belong to the service's user, and root runs `cleave restore`. That gave the node's to `postgres`, so the service could not start."""
import os
import shutil

from archivekit import name_archive, repository, say, start_archive, try_point, until
from rig import cluster, verdict

SERVICE = 1  # daemon

if os.geteuid():
    verdict(True, "only root can give a file away")
with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    start_archive(c, conf)
    point = until(lambda: try_point(c))
    name_archive(c, conf, "restored")
    for member in (c.dir / "data").iterdir():
        shutil.rmtree(member)
    os.chown(c.dir / "data", SERVICE, SERVICE)
    done = c("restore", "--from", "live", "--to", point, check=False)
    say(done.stderr)
    owners = {file.lstat().st_uid for file in (c.dir / "data").rglob("*")}
    verdict(owners == {SERVICE} or done.returncode and not owners and "sudo -u" in done.stderr, f"expected a refusal or the service's files, got those of {owners}")
