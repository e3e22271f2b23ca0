#!/usr/bin/python3
"""`cleave pgbackrest NODE -- expire` is run for a standby, as a nightly job on every machine would, while the primary's backup is under way. On the primary's machine
pgBackRest's lock refuses that. Here it removes the running backup's files, and the backup ends well all the same. cleave confirms and lists restore points on it, and
their restore fails. No fault is needed.

Breaks P1 for a restored cluster, and docs/recovery.md ("or any other of pgBackRest's commands, on that node's machine").
"""
import os
import pathlib
import shutil
import sys
import tempfile

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from archive_kit import repository, restore, say, start_archive, try_point, until, whole
from rig import CONTROL, answer, cluster, connect, verdict

with repository() as conf, tempfile.TemporaryDirectory() as tools:
    # A small store's backup is made to last: once it has begun, PostgreSQL's pushes wait while the file "slow" exists.
    os.chmod(tools, 0o755)
    slow, program = pathlib.Path(tools, "slow"), pathlib.Path(tools, "pgbackrest")
    program.write_text(f'#!/bin/sh\ncase "$1 $2" in "archive-push pg_wal/"*) while test -e {slow} && ls -d {conf.parent}/files/backup/*/*F >/dev/null 2>&1; do sleep 0.2; done; esac\n'
                       f'exec {shutil.which("pgbackrest")} "$@"\n')
    program.chmod(0o755)
    slow.touch()
    os.environ["PATH"] = f"{tools}:{os.environ['PATH']}"
    with cluster("shared", routers=1) as c:
        connect(c.routers()[0]).execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) id")
        start_archive(c, conf)
        until(lambda: list(conf.parent.glob("files/backup/*/*F/bundle/1")))
        node = next(n for n in c.nodes("shared") if (n["role"] == "primary") == CONTROL)
        say("expire on", node["role"], "exits with", c("pgbackrest", node["name"], "--", "expire", check=False).returncode)
        slow.unlink()
        whole(c)
        point = until(lambda: try_point(c), 70)
        got = restore(c, conf, point) or answer(connect(c.routers()[0]), "SELECT count(*) FROM parcels")
        verdict(got == [(1000,)], f"expected the confirmed point {point} to restore 1000 rows, got {got}")
