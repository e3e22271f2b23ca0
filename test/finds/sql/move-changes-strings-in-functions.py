#!/usr/bin/python3
"""A function means the same after its table has moved (T1, S26).

The control moves nothing.
"""
from pair import pair
from rig import CONTROL

BODIES = [
    "SELECT /* was: /* old */ don't use */ 'call now() first' FROM a_t",
    "SELECT E'it\\'s '\n'Bob\\'s: call now()' FROM a_t",
    "SELECT $é$ until current_date $é$ FROM a_t",
    "SELECT (pg_catalog. now() = \"pg_catalog\".now())::text FROM a_t",
    "SELECT t. /* a column */ current_date FROM (SELECT 'x' AS /* a name */ current_date FROM a_t) t",
    "SELECT concat(now /* a */ ( -- b\n) = current_timestamp, current_time /* c */ (0) = current_time(0), app.pg_catalog.now() = now()) FROM a_t",
    "SELECT concat(pg_catalog /* a /* b */ */ . -- */\n now() = now(), \"now()\") FROM (SELECT 1 AS \"now()\" FROM a_t) t",
]
SCHEMA = "CREATE TABLE a_t AS SELECT 1 AS id;" + "".join(f"CREATE FUNCTION f{n}() RETURNS text LANGUAGE sql AS $$ {body} $$;" for n, body in enumerate(BODIES))

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    for n in range(len(BODIES)):
        p.compare(f"SELECT f{n}()", may_refuse=False)
    p.both("BEGIN; SELECT now()")  # so that the time is another store's
    for n in range(len(BODIES)):
        p.compare(f"SELECT f{n}()", may_refuse=False)
    p.both("COMMIT")
    p.cluster("reconcile")
    p.finish()
