#!/usr/bin/python3
"""A store changes its primary while a backup has copied everything and waits for its log, which is slow to reach the repository. The old primary's backup goes on.
The new primary begins its own, which removes the other's files, and the old one is then listed all the same. Whichever ends first also expires the other's folder.
cleave confirms and lists restore points that rest on such a backup, and their restore fails. No fault is needed but the slow archive.

Breaks P1 for a restored cluster, and docs/recovery.md ("lists it once the repository has a backup of every store").
"""
import os
import pathlib
import shutil
import sys
import tempfile
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from archive_kit import repository, restore, say, start_archive, try_point, until, whole
from rig import CONTROL, answer, cluster, connect, verdict

with repository() as conf, tempfile.TemporaryDirectory() as tools:
    # A repository that is slow for PostgreSQL's own pushes: once a backup has begun, they wait while the file "slow" exists.
    os.chmod(tools, 0o755)
    slow, program = pathlib.Path(tools, "slow"), pathlib.Path(tools, "pgbackrest")
    program.write_text(f'#!/bin/sh\ncase "$1 $2" in "archive-push pg_wal/"*) while test -e {slow} && ls -d {conf.parent}/files/backup/*/*F >/dev/null 2>&1; do sleep 0.2; done; esac\nexec {shutil.which("pgbackrest")} "$@"\n')
    program.chmod(0o755)
    slow.touch()
    os.environ["PATH"] = f"{tools}:{os.environ['PATH']}"
    with cluster("shared", routers=1) as c:
        connect(c.routers()[0]).execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) id")
        start_archive(c, conf)
        whole(c)
        first = until(lambda: next(conf.parent.glob("files/backup/*/*F/pg_data/backup_label*"))).parents[1]
        say("the first backup has copied everything, and waits for its log")
        time.sleep(38.5)  # it now looks again only after 20 s
        if not CONTROL:
            c("switchover", "shared")
            slow.unlink()
            if until(lambda: set(conf.parent.glob("files/backup/*/*F")) - {first}, 20, must=False):
                slow.touch()  # a store of some size takes longer than that
                say("the new primary has begun its backup")
                until((first / "backup.manifest").exists, 25, must=False)
                time.sleep(2)
        slow.unlink(missing_ok=True)
        whole(c)
        point = until(lambda: try_point(c), 70, must=False)
        say("point", point, [(p.name, sum(f.stat().st_size for f in p.rglob("*") if f.is_file())) for p in sorted(conf.parent.glob("files/backup/*/*F*"))])
        if not point:
            verdict(False, "expected a restore point, got none")
        time.sleep(12)
        listed = c("restore-point", "list").stdout
        if point not in listed:
            verdict(True, "the point is no longer listed")
        complaint = restore(c, conf, point)
        got = complaint or answer(connect(c.routers()[0]), "SELECT count(*) FROM parcels")
        verdict(got == [(1000,)], f"expected the confirmed and listed point {point} to restore 1000 rows, got {got}")
