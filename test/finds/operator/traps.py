"""Stops `cleave backup` at its crash points, until SIGCONT. It keeps its lock on DDL meanwhile."""
from archive_kit import until


def arm(c, *points):
    c.env["CLEAVE_CRASHPOINTS"] = str(c.dir)
    for point in points:
        (c.dir / f"backup.{point}").write_text("wait")


def stopped_at(c, point):
    pid = int(until(lambda: next(c.dir.glob(f"backup.{point}.*"))).suffix[1:])
    c.paused.append(pid)
    return pid
