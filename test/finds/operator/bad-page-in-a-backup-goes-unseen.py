#!/usr/bin/python3
"""A page rots on the primary's disk, and the next backup copies it. `status` must say so, and a restore must start from the backup before, which gives the page as it was."""
from archive_kit import repository, restore, start_archive, stop, try_point, until, whole
from rig import answer, cluster, connect, verdict

with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) id")
    connect(dsn).execute("VACUUM FREEZE ANALYZE parcels")
    [(table,)] = answer(connect(c.primary("shared")["dsn"]), "SELECT pg_relation_filepath('parcels')")
    start_archive(c, conf)
    until(lambda: try_point(c))
    with (c.dir / "data/shared-1/data" / table).open("r+b") as file:
        file.seek(8000)
        file.write(b"rot" * 20)
    c("pgbackrest", "shared-1", "--", "backup", "--type=full", "--start-fast")
    stop(c, "shared-1")  # a primary looks once a minute, and when it starts
    c.start("shared-1")
    whole(c)
    point = until(lambda: try_point(c))
    warned = until(lambda: "checksums" in str(c.status()["warnings"]), 20, must=False)
    got = warned, restore(c, conf, point) or answer(connect(dsn), "SELECT sum(id) FROM parcels")
    verdict(got == (True, [(500500,)]), f"expected a warning and the sum 500500, got {got}")
