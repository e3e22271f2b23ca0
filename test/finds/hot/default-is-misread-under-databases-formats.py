#!/usr/bin/python3
"""A column takes its own default, whatever formats the database and the session use, also where a router writes it into an INSERT:
for a deferred one, or to give it the time. The control keeps the default formats.
"""
from crowd import SELL, STOCK, heat
from rig import CONTROL, answer, cluster, connect, plain, verdict

SETTINGS = ["TimeZone = 'Asia/Kolkata'"] + ([] if CONTROL else ["DateStyle = 'SQL, DMY'", "IntervalStyle = 'sql_standard'", "extra_float_digits = -5"])
COLUMNS = "id int PRIMARY KEY, day date DEFAULT {}, lead interval DEFAULT {}, until timestamptz DEFAULT {}, share float8 DEFAULT {}"
VALUES = ["'2090-02-03'::date", "'-1 day -2 hours'::interval", "'2090-01-01 00:00Z'::timestamptz", "'0.12345678901234'::float8"]
TIMED = f"""CREATE TABLE timed ({COLUMNS.format(*(f"CASE WHEN CURRENT_TIMESTAMP > 'epoch' THEN {value} END" for value in VALUES))},
    tags text[] DEFAULT CASE WHEN CURRENT_TIMESTAMP > 'epoch' THEN '{{a,NULL}}'::text[] END, fee money DEFAULT CASE WHEN CURRENT_TIMESTAMP > 'epoch' THEN '1.50'::money END);"""
SCHEMA = f"""{STOCK} CREATE TABLE a_runs (at timestamptz); CREATE TABLE deferred ({COLUMNS.format(*VALUES)});
{TIMED} {TIMED.replace("timed", "called").replace("CURRENT_TIMESTAMP", "now()")}"""


def play(dsn, hot):
    with connect(dsn) as conn:
        conn.execute("SET DateStyle = 'ISO, MDY'; SET IntervalStyle = 'iso_8601'; SET extra_float_digits = 1; SET array_nulls = off")
        for sql in ("BEGIN", "INSERT INTO a_runs VALUES (now())", "INSERT INTO timed (id) VALUES (1)", "INSERT INTO called (id) VALUES (1)", "COMMIT", "RESET array_nulls"):
            conn.execute(sql)
        if hot:
            heat(dsn)
        for sql in ("BEGIN", SELL, "INSERT INTO deferred (id) VALUES (1)", "COMMIT"):
            conn.execute(sql)
        return [answer(conn, f"SELECT t::text FROM {table} t") for table in ("timed", "called", "deferred")]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    for dsn in (c.routers()[0], reference):
        with connect(dsn) as conn:
            conn.execute(SCHEMA)
            for setting in SETTINGS:
                conn.execute(f"ALTER DATABASE app SET {setting}")
    c.split("runs", "a_*", "s1")
    c("dev", "stop", "router-1", "--dir", c.dir)  # so that its connections are newer than the settings
    c.start("router-1")
    expected, got = play(reference, False), play(c.routers()[0], True)
    print(f"  expected {expected}\n  got      {got}")
    verdict(got == expected, "the defaults that were stored are above")
