#!/usr/bin/python3
"""`cleave restore --to TIME`, with the very time that `restore-point list` prints beside a point, restores the point BEFORE it and exits 0. All that was
acknowledged between the two is missing (a whole point_every, or more). For the first point it says "no restore point matches".

Promise: R5 and R1; the command's own advice is to give "a name or a time that `cleave restore-point list` shows".
Cause: a point's time has milliseconds. cli/restore.go prints it with time.RFC3339, which cuts them off, and Repository.Find wants !p.Time.After(until).
CONTROL=1 gives the name from the same line."""
from archive_kit import repository, restore, start_archive, try_point, until
from rig import CONTROL, answer, cluster, connect, verdict

with repository() as conf, cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    start_archive(c, conf)
    connect(dsn).execute("CREATE TABLE orders (id int PRIMARY KEY)")
    until(lambda: try_point(c))
    connect(dsn).execute("INSERT INTO orders SELECT generate_series(1, 1000); SELECT pg_sleep(1)")
    point = until(lambda: try_point(c))  # "one more, as before a migration"
    connect(dsn).execute("DROP TABLE orders")
    listed = c("restore-point", "list").stdout
    print(listed)
    name, time = next(line.split() for line in listed.splitlines() if point in line)
    assert not (complaint := restore(c, conf, name if CONTROL else time)), complaint
    got = answer(connect(dsn), "SELECT count(*) FROM orders")
    verdict(got == [(1000,)], f"1000 orders were acknowledged before the point listed at {time}; its restore has {got}")
