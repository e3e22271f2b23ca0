#!/usr/bin/python3
"""One of two repositories cannot be read. `status` must name it, and the other must restore the confirmed point with no change to pgBackRest's file."""
from archive_kit import repository, restore, start_archive, try_point, until
from rig import answer, cluster, connect, verdict

with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    conf.write_text(f"{conf.read_text()}repo2-path={conf.parent}/distant\nrepo2-retention-full=2\nrepo2-bundle=y\n")
    connect(dsn).execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) id")
    start_archive(c, conf)
    point = until(lambda: try_point(c), 120)
    (conf.parent / "files").chmod(0)
    c.crash("shared-1")  # a primary looks once a minute, and when it starts
    warned = until(lambda: "cannot read its repository 1" in str(c.status()["warnings"]), 20, must=False)
    got = warned, restore(c, conf, point) or answer(connect(dsn), "SELECT count(*) FROM parcels")
    (conf.parent / "files").chmod(0o750)
    verdict(got == (True, [(1000,)]), f"expected a warning and 1000 rows, got {got}")
