#!/usr/bin/python3
"""A partition bound such as FROM (now()) has one value in all stores, that of its transaction. CONTROL=1 leaves the table in the first store."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

MIGRATIONS = ["""
    CREATE TABLE history PARTITION OF events FOR VALUES FROM (MINVALUE) TO (now());
    CREATE TABLE recent PARTITION OF events FOR VALUES FROM (now()) TO (now() + '1 day');
    INSERT INTO events VALUES (now(), 'migrated')""", """
    SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata'; SET extra_float_digits = -10; CREATE TABLE next (LIKE events);
    ALTER TABLE events ATTACH PARTITION next FOR VALUES FROM (clock_timestamp() + '2 days') TO (days(3))""",
    "CREATE TABLE IF NOT EXISTS other PARTITION OF events FOR VALUES FROM (days(4)) TO (days(5))",
    "DO $$ BEGIN CREATE TABLE later PARTITION OF events FOR VALUES FROM (days(6)) TO (days(7)); END $$",
    "SELECT run('CREATE TABLE last PARTITION OF events FOR VALUES FROM (days(8)) TO (MAXVALUE)') FROM events",
    "CREATE TABLE some_draws PARTITION OF draws FOR VALUES IN (random(), NULL, 1)",
]
BOUNDS = "SELECT relname::text, pg_get_expr(relpartbound, oid) FROM pg_class WHERE relispartition ORDER BY 1"

with cluster(nodes=1, routers=1) as c, connect(c.routers()[0]) as db:
    db.execute("""CREATE TABLE events (at timestamptz, what text) PARTITION BY RANGE (at); CREATE TABLE other (id int);
        CREATE TABLE draws (x float8) PARTITION BY LIST (x);
        CREATE FUNCTION days(n int) RETURNS timestamptz RETURN clock_timestamp() + n * interval '1 day';
        CREATE FUNCTION run(ddl text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE ddl; END'""")
    c.split("g", "other" if CONTROL else "events", "s1")
    failed = [sql for sql in MIGRATIONS if str(answer(db, sql)).startswith("ERROR")]
    recent = answer(db, "SELECT what FROM recent")
    first, second = (answer(connect(c.primary(store)["dsn"]), BOUNDS) for store in ("shared", "s1"))
    verdict(not failed and recent == [("migrated",)] and first == second and len(first) == 6,
            f"{failed} failed, the partition from now() on has {recent}, and the stores' bounds are {first} and {second}")
