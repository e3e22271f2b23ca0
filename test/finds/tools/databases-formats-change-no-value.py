#!/usr/bin/python3
"""Under a database's own formats, a move and a backup keep every value, default, bound and check, and a refresh across stores keeps the
nulls of an array. A sequence that a default names as text is found in its new store. CONTROL=1 leaves the formats alone."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import restore
from rig import CONTROL, PORT, answer, cluster, connect, plain, verdict

FORMATS = ["DateStyle = 'SQL, DMY'", "IntervalStyle = sql_standard", "extra_float_digits = -3", "TimeZone = 'Asia/Kolkata'", "bytea_output = escape", "array_nulls = off"]
PLAIN = "-c DateStyle=ISO -c IntervalStyle=postgres -c extra_float_digits=3 -c TimeZone=UTC -c bytea_output=hex -c array_nulls=on"
SCHEMA = """CREATE FUNCTION sooner(d date) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN d < '2027-03-01'; END $$; CREATE SEQUENCE ids;
    CREATE TABLE t (day date DEFAULT '2027-02-03' CHECK (day < '2027-03-01'), at timestamptz DEFAULT '2027-02-03 10:00+00', span interval DEFAULT '-1 day +2 hours',
        less interval DEFAULT '-1 day -2 hours', f float8 DEFAULT '0.30000000000000004', b bytea DEFAULT '\\x5c00', words text[] DEFAULT '{NULL}');
    CREATE TABLE coded (LIKE t INCLUDING ALL, CHECK (sooner(day)), k int DEFAULT nextval('ids'::text::regclass)) PARTITION BY RANGE (day);
    CREATE TABLE february PARTITION OF coded FOR VALUES FROM ('2027-02-01') TO ('2027-03-01');
    CREATE TABLE stays AS SELECT 1 AS n; CREATE MATERIALIZED VIEW spans AS SELECT * FROM t, stays"""
WRITE = "INSERT INTO t DEFAULT VALUES; INSERT INTO coded DEFAULT VALUES; SELECT nextval('ids')"
LOOK = "SELECT t::text FROM t UNION ALL SELECT coded::text FROM coded UNION ALL SELECT spans::text FROM spans ORDER BY 1"

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference, plain(PORT + 198) as restored:
    router = c.routers()[0]
    for dsn in router, reference:
        connect(dsn).execute(f"{SCHEMA}; {WRITE}")
    for setting in [] if CONTROL else FORMATS:
        connect(router).execute(f"ALTER DATABASE app SET {setting}")
    c.split("g", "t,coded", "s1")
    for dsn in router, reference:
        connect(dsn).execute(f"{WRITE}; REFRESH MATERIALIZED VIEW spans")
    c("backup", c.dir / "backup.sql")
    restore(restored, c.dir / "backup.sql").check_returncode()
    for dsn in router, reference, restored:
        connect(dsn).execute(WRITE)
    expected, *got = (answer(connect(dsn, options=PLAIN), LOOK) for dsn in (reference, router, restored))
    verdict(got == [expected] * 2, f"expected {expected}, and got besides {[set(rows) - set(expected) for rows in got]}")
