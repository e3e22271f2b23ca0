#!/usr/bin/python3
"""ALTER SYSTEM has set password_encryption = md5 in a managed store, as for an old client. The running cluster is unharmed, and its restore points are confirmed.
`cleave restore` succeeds too, but the restored cluster never starts: cleave cannot log in to its own store. Breaks R1, R6 and N10.
Cause: Restorer.fill in internal/ops/recovery/restore.go sets the password in plain text, in single-user mode, where the node's fixed settings do not hold."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import shutil

from archive_kit import name_archive, repository, start_archive, try_point, until
from rig import CONTROL, cluster, connect, verdict

with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    direct = c.primary("shared")["dsn"]
    connect(c.routers()[0]).execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    if not CONTROL:
        connect(direct).execute("ALTER SYSTEM SET password_encryption = md5")
    start_archive(c, conf)
    point = until(lambda: try_point(c), 200)
    name_archive(c, conf, "restored")
    for member in (c.dir / "data").iterdir():
        shutil.rmtree(member)
    c("restore", "--from", "live", "--to", point)
    c("dev", "start", "shared-1", "--dir", c.dir, check=False)

    def read():
        return c("psql", "shared", "--", "-Atc", "TABLE orders", check=False)

    until(lambda: read().returncode == 0, 120, must=False)
    done = read()
    verdict(done.stdout == "1\n", " ".join((done.stdout + done.stderr).split()))
