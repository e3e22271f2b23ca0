#!/usr/bin/python3
"""SET search_path TO local (a schema of that name, also last in a list) answers SET, and puts back the session's first value.
The next DELETE then empties the table of the same name in public. No move is needed. Any start-up option behaves so, as app.region does here.

Promise: T1, and E1 (settings hold). Cause: settings.resets, `^reset\\b|\\b(default|local)\\s*$`, is meant for SET TIME ZONE LOCAL,
and matches any SET whose last word is local. CONTROL=1 calls the schema regional.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

NAME = "regional" if CONTROL else "local"


def run(dsn):
    conn = connect(dsn, options="-c app.region=eu")
    conn.execute(f"CREATE SCHEMA {NAME}; CREATE TABLE prices AS SELECT 1 AS id; CREATE TABLE {NAME}.prices AS SELECT 2 AS id")
    conn.execute(f"SET search_path TO {NAME}")
    conn.execute(f"SET app.region TO {NAME}")
    conn.execute("DELETE FROM prices")
    return [answer(conn, sql) for sql in ("SHOW search_path", "SHOW app.region", "TABLE public.prices", f"TABLE {NAME}.prices")]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    got, expected = run(c.routers()[0]), run(reference)
    verdict(got == expected, f"expected {expected}, got {got}")
