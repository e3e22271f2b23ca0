#!/usr/bin/python3
"""Every router, coordinator and mover has been restarted with the new version, and no client has sent anything since. The upgrade does not end:
`cleave status` goes on warning, and an older process would still be admitted. CONTROL=1 keeps a client busy, and it then ends after 10 s.

Breaks deploy.md's "are refused once all have been silent for 10 s". Cause: rolling.Finisher.Step starts its count again whenever Grant.Since changes.
An idle coordinator gives its lease up and renews every 3 s (store/idle.go), so each of its grants has a new one.
"""
from upgrade_kit import OLD, names, restart_as_new, until, use

from rig import CONTROL, cluster, connect, verdict


def has_ended():
    if CONTROL:
        client.execute("INSERT INTO t VALUES (1)")
    return not first.execute("TABLE cleave.upgrade").fetchall()


use(OLD)
with cluster("shared,s1", nodes=1) as c:
    dsn, first = c.routers()[0], connect(c.primary("shared")["dsn"])
    connect(dsn).execute("CREATE TABLE t (n int)")
    restart_as_new(c, *names(c, "movers"), *names(c, "coordinators"), *names(c, "routers"))
    client = connect(dsn) if CONTROL else None
    ended = until(has_ended, 40)
    verdict(ended, f"expected the upgrade to end 10 s after the last older process, and it {'did' if ended else 'is under way after 40 s'}")
