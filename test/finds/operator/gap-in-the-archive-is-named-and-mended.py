#!/usr/bin/python3
"""A segment is missing between a backup and a listed point. While a node has it, the next primary archives it. Once none has, the
points behind it are named as spoiled and no longer listed, and a new backup makes further points possible."""
import sys

sys.dont_write_bytecode = True
from archive_kit import repository, restore, start_archive, stop, try_point, until
from rig import answer, cluster, connect, verdict


def order(n):
    """Returns the segment that has the order, and a point after it."""
    until(lambda: connect(dsn).execute(f"INSERT INTO orders VALUES ({n}) ON CONFLICT DO NOTHING"))
    [(segment,)] = answer(connect(c.primary("shared")["dsn"]), "SELECT pg_walfile_name(pg_switch_wal() - 1)")
    return segment, until(lambda: try_point(c, 150), 300)


def lose(segment):
    next((conf.parent / "files").rglob(f"{segment}-*")).unlink()


def listed():
    return [line.split()[0] for line in c("restore-point", "list").stdout.splitlines()]


with repository("archive-async=y\n") as conf, cluster("shared", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    start_archive(c, conf)
    connect(dsn).execute("CREATE TABLE orders (id int PRIMARY KEY)")
    until(lambda: try_point(c), 300)
    (first, early), (second, late) = order(1), order(2)

    lose(first)
    if early in listed():
        verdict(False, f"{early} is listed without {first}")
    c.crash("shared-1")
    until(lambda: late in listed(), 300)

    stop(c, "shared-1")
    lose(second)
    (c.dir / "data/shared-1/data/pg_wal" / second).unlink()
    c.start("shared-1")
    _, mended = order(3)
    got = [[point in listed() for point in (early, late, mended)], late in c("restore-point", "list").stderr, second in restore(c, conf, late),
           restore(c, conf, mended) or answer(connect(dsn), "TABLE orders")]
    expected = [[True, False, True], True, True, [(1,), (2,), (3,)]]
    verdict(got == expected, f"expected {expected}, got {got}")
