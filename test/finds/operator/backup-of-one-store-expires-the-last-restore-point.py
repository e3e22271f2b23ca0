#!/usr/bin/python3
# Expected to fail.
"""A store loses all its disks, which is what the archive is for. Before the operator restores, another store gets a full backup, by its schedule or by hand, and its
earlier one expires. Every restore point needed that, and no new one can be taken while a store is down. So the cluster can never be restored, although the lost
store's backup and log are all there. One full backup is kept; with two it takes two backups. CONTROL=1 leaves that backup out.

With no fault, the same leaves no point from each full backup until the next point, and `cleave status` says nothing.

Breaks R1, R5 and the runbook's "With no survivor, restore the cluster" (P1 for a restored cluster). Cause: ops/recovery/backup.go, makeRoom, and expire.go,
keeper.expire, go by one store's backups alone, and do not ask whether a restore point follows the backup that they keep.
"""
import shutil

from archivekit import backups, repository, restore, say, start_archive, stop, try_point, until
from rig import CONTROL, answer, cluster, connect, verdict

with repository(fulls=1) as conf, cluster(nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE customers AS SELECT 1 id; CREATE TABLE orders AS SELECT generate_series(1, 1000) id")
    c.split("orders", "orders", "s1")
    start_archive(c, conf)
    point = until(lambda: try_point(c))
    before = backups(conf, "live-shared")

    c.kill("s1-1")
    stop(c, "s1-1")
    shutil.rmtree(c.dir / "data/s1-1")

    if not CONTROL:  # the primary's own full backup does the same, but comes due after 7 minutes at the soonest
        c("pgbackrest", "shared-1", "--", "backup", "--type=full", "--start-fast", check=False)
    say("the first store's backups were", before, "and are", backups(conf, "live-shared"))
    done = c("restore-point", "list")
    say("points:", done.stdout, done.stderr)
    got = restore(c, conf, "latest") or answer(connect(dsn), "SELECT count(*) FROM orders")
    verdict(got == [(1000,)], f"expected the last confirmed point {point} to restore 1000 orders, got {got}")
