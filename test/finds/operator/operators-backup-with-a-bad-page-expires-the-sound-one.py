#!/usr/bin/python3
# Expected to fail.
"""A page rots on the primary's disk, and the operator takes an extra backup with `cleave pgbackrest NODE -- backup --type=full`. That expires the last sound
backup, which the primary's own backups never do. The point that was confirmed before is gone, later ones restore the damaged page, and `cleave status` says of
that very backup that "no earlier one expires". One full backup is kept. CONTROL=1 leaves the page alone.

Breaks R17 and O5 (P1 for a restored cluster). Cause: ops/recovery/holder.go, Run, expires as soon as pgBackRest exits 0, without the checks `whole` and `badPages`
of keeper.takeBackup and keeper.makeRoom. To pgBackRest a bad checksum is only a warning.
"""
from archivekit import backups, repository, restore, say, start_archive, stop, try_point, until, whole
from rig import CONTROL, answer, cluster, connect, verdict

with repository(fulls=1) as conf, cluster("shared", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) id")
    connect(dsn).execute("VACUUM FREEZE ANALYZE parcels")
    [(table,)] = answer(connect(c.primary("shared")["dsn"]), "SELECT pg_relation_filepath('parcels')")
    start_archive(c, conf)
    until(lambda: try_point(c))
    say("backups:", backups(conf, "live-shared"))
    if not CONTROL:
        with (c.dir / "data/shared-1/data" / table).open("r+b") as file:
            file.seek(8000)
            file.write(b"rot" * 20)
    done = c("pgbackrest", "shared-1", "--", "backup", "--type=full", "--start-fast", check=False)
    say("exit", done.returncode, "; backups:", backups(conf, "live-shared"))
    stop(c, "shared-1")  # a primary looks once a minute, and when it starts
    c.start("shared-1")
    whole(c)
    point = until(lambda: try_point(c))
    say("warnings:", c.status()["warnings"])
    got = restore(c, conf, point) or answer(connect(dsn), "SELECT sum(id) FROM parcels")
    verdict(got == [(500500,)], f"expected the sum 500500 after a restore, got {got}")
