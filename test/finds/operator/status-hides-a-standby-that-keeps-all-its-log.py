#!/usr/bin/python3
# Expected to fail.
"""A standby's machine cannot read the repository, as when pgBackRest is missing there or its file is unreadable. The standby then keeps every segment of the log,
until its disk is full. The primary archives well, so restore points go on, and `cleave status` has no problem and no warning. No alert covers it either.
CONTROL=1 lets the standby read the repository.

Breaks O5 and R4: `status` "names each problem". Cause: ops/recovery/keeper.go, KeepBackups, only logs the error of keeper.follow. Trouble reaches `status` through
noteTrouble, which only a primary calls.
"""
import re

from archivekit import repository, say, start_archive, stop, try_point, until, whole, wrap_pgbackrest
from rig import CONTROL, cluster, connect, verdict

with repository() as conf, cluster("shared", routers=1) as c:
    start_archive(c, conf)
    until(lambda: try_point(c))
    name = next(n["name"] for n in c.nodes("shared") if n["role"] == "standby")
    stop(c, name)
    path = c.env["PATH"]
    wrap_pgbackrest(c, conf.parent, "" if CONTROL else "echo 'ERROR: [041]: unable to open the repository' >&2; exit 41")
    c.start(name)
    c.env["PATH"] = path
    whole(c)
    with connect(c.primary("shared")["dsn"]) as primary:
        for _ in range(25):
            primary.execute("SELECT pg_logical_emit_message(true, '', ''); SELECT pg_switch_wal()")
    until(lambda: try_point(c))

    def kept():
        return len(list((c.dir / "data" / name / "data/pg_wal/archive_status").glob("*.ready")))

    def told():
        status = c.status()
        return [line for line in status["problems"] + status["warnings"] if name in line and re.search("archiv|repositor|pgbackrest|segment", line, re.I)]

    well = until(lambda: kept() < 10 or told(), 70, must=False)
    say((c.dir / "logs" / f"{name}.log").read_text().splitlines()[-1])
    status = c.status()
    verdict(well, f"expected {name} to let its log go, or to be named; it keeps {kept()} segments, with problems {status['problems']} and warnings {status['warnings']}")
