#!/usr/bin/python3
"""pgBackRest lists a backup whatever is left of it. A point must be listed only while each file that it needs is there, also one of an earlier backup.
The primary must then take a full backup, since a differential one would lack the file too, and expire nothing if expire-auto is off."""
from archive_kit import listed, repository, restore, start_archive, try_point, until
from rig import answer, cluster, connect, verdict

MORE = "repo1-bundle-limit=64KiB\nrepo1-cipher-type=aes-256-cbc\nrepo1-cipher-pass=example\nrepo1-retention-diff=1\nexpire-auto=n\n"

with repository(MORE) as conf, cluster("shared", nodes=1, routers=1) as c:
    dsn, backups = c.routers()[0], conf.parent / "files/backup/live-shared"
    connect(dsn).execute("CREATE TABLE parcels AS SELECT generate_series(1, 10000) id")
    connect(dsn).execute("VACUUM FREEZE parcels")
    [(table,)] = answer(connect(c.primary("shared")["dsn"]), "SELECT pg_relation_filepath('parcels')")
    start_archive(c, conf)
    until(lambda: try_point(c))
    c("pgbackrest", "shared-1", "--", "backup", "--type=diff", "--start-fast")
    point = until(lambda: try_point(c))
    [full], [diff] = backups.glob("*F"), backups.glob("*D")
    got = {}
    for name, file in {"table": full / f"pg_data/{table}.lz4", "bundle": full / "bundle/1", "diff": diff / "bundle/1", "manifest": diff / "backup.manifest"}.items():
        content = file.read_bytes()
        file.write_bytes(content[:len(content) // 2])
        got[name] = point in listed(c)
        file.write_bytes(content)
    got["mended"] = point in listed(c)
    (full / f"pg_data/{table}.lz4").unlink()
    c.crash("shared-1")  # a primary looks once a minute, and when it starts
    point = until(lambda: try_point(c, 60), 120)
    got["kept"] = diff.exists()
    got["rows"] = restore(c, conf, point) or answer(connect(dsn), "SELECT count(*) FROM parcels")
    expected = {"table": False, "bundle": False, "diff": True, "manifest": True, "mended": True, "kept": True, "rows": [(10000,)]}  # the full one does without the other
    verdict(got == expected, f"expected {expected}, got {got}")
