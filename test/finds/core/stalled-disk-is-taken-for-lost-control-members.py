#!/usr/bin/python3
"""A command waits for control members whose disk stands still for 15 s, and does not say that they must be started. It still gives up on ones that are gone.

It needs root, for a file system of its own to freeze. CONTROL=1 does not freeze it.
"""
import os
import pathlib
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
from rig import CONTROL, cluster, connect, verdict

STALL = 15


def run(*argv: object) -> None:
    subprocess.run([*map(str, argv)], check=True)


with tempfile.TemporaryDirectory() as folder, cluster("shared,s1", nodes=1, routers=1, all_control=True) as c, ThreadPoolExecutor() as pool:
    members, image, disk = [m["name"] for m in c.status()["control"]], f"{folder}/image", f"{folder}/disk"
    connect(c.routers()[0]).execute("CREATE TABLE t (k int PRIMARY KEY)")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    os.mkdir(disk)
    run("truncate", "--size=1G", image)
    run("mkfs.ext4", "-q", image)
    run("mount", "-o", "loop", image, disk)
    try:
        for name in members:
            c("dev", "stop", name, "--dir", c.dir)
        for name in members:
            run("mv", c.dir / "data" / name, disk)
            (c.dir / "data" / name).symlink_to(f"{disk}/{name}")
        list(pool.map(c.start, members))
        while c("status", "--check-members", check=False).returncode:
            time.sleep(0.2)
        if not CONTROL:
            run("fsfreeze", "--freeze", disk)
        try:
            command = pool.submit(c, "move", "g", "--to", "s1", check=False)
            time.sleep(STALL)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", disk], check=not CONTROL)
        stalled = command.result()
        for name in members[1:]:
            c.kill(name)
        gone = c("audit", check=False, timeout=60)
    finally:
        run("umount", "--lazy", disk)
    verdict(not stalled.returncode and "do not answer" not in stalled.stderr and "do not answer" in gone.stderr, f"expected success and then an error, got {stalled.stderr or 'success'!r} and {gone.stderr!r}")
