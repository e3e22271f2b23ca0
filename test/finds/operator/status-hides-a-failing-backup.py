#!/usr/bin/python3
"""The daily backup fails, while restore points go on from an older one. `status` must say why, until one succeeds, and then the old ones must expire,
even if the first try of that fails."""
from archive_kit import repository, start_archive, try_point, until, wrap_pgbackrest
from rig import cluster, verdict

with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    folder = conf.parent
    conf.write_text(conf.read_text().replace("retention-full=2", "retention-full=1"))
    wrap_pgbackrest(c, folder, f"""test -e {folder}/broken && test "$1" = backup && echo no room >&2 && exit 1
        test -e {folder}/aged && test "$1" = expire && mkdir {folder}/files/tried 2>/dev/null && exit 1
        test -e {folder}/aged && test "$1" = info && {{ $real "$@" | sed "s/\\"stop\\":$(cat {folder}/aged)/\\"stop\\":1/"; exit; }}""")
    start_archive(c, conf)
    until(lambda: try_point(c))
    [first] = folder.glob("files/backup/*/*F")
    (folder / "aged").write_text((first / "backup.manifest").read_text().split("backup-timestamp-stop=")[1].split()[0])
    (folder / "broken").touch()
    c.crash("shared-1")  # a primary looks once a minute, and when it starts
    until(lambda: try_point(c))
    warned = until(lambda: "no room" in str(c.status()["warnings"]), 20, must=False)
    (folder / "broken").unlink()
    got = warned, until(lambda: not c.status()["warnings"] and not first.exists(), 90, must=False)
    verdict(got == (True, True), f"expected a warning, and then its end and an expiry, got {got}, with the warnings {c.status()['warnings']}")
