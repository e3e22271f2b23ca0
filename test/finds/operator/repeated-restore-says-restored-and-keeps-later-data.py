#!/usr/bin/python3
# Expected to fail.
"""The operator restores to a point, starts the cluster, and the same bad job runs again. So they stop the cluster and repeat the command. It asks only for the control
members' directories to be moved away, then prints "Restored shared" and exits 0, having done nothing: the store keeps all that came after the point. The first time,
it had refused the node's directory too. No fault is needed. CONTROL=1 gives the archive a new name, and so gets that refusal.

Breaks R1 and R5. Cause: ops/recovery/restore.go, Restorer.fill, takes the file cleave_restored as proof that the store is still at the point. That file stays in
the data directory when the store runs, and the check comes before those for a used directory and a used stanza.
"""
import re
import shutil

from archivekit import name_archive, repository, restore, say, start_archive, try_point, until
from rig import CONTROL, answer, cluster, connect, verdict

with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) id")
    start_archive(c, conf)
    point = until(lambda: try_point(c))
    assert restore(c, conf, point) is None
    connect(dsn).execute("DELETE FROM parcels")
    name_archive(c, conf, "again" if CONTROL else "restored")
    while (done := c("restore", "--from", "live", "--to", point, check=False)).returncode:
        say(done.stderr.strip())
        if not (advised := re.search(r"(/\S+) (?:has the moves|is not empty)", done.stderr)):
            verdict(True, "the command refused")
        shutil.rmtree(advised[1])
    say(done.stdout.strip())
    c("dev", "up", "--dir", c.dir)
    got = answer(connect(dsn), "SELECT count(*) FROM parcels")
    verdict(got == [(1000,)], f"expected the point's 1000 rows after a restore that succeeded, got {got}")
