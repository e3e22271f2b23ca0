#!/usr/bin/python3
"""An application's own now(), put ahead of pg_catalog to freeze or shift the time, is the one that its statements call (T1).

The control moves nothing.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE SCHEMA frozen; CREATE FUNCTION frozen.now() RETURNS timestamptz LANGUAGE sql STABLE AS $$ SELECT timestamptz '2001-01-01' $$;
CREATE TABLE a_offers AS SELECT timestamptz '2010-01-01' AS ends; CREATE TABLE shops AS SELECT 1 AS id;
CREATE FUNCTION open_offers() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM a_offers WHERE ends > now()';"""

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    p.both("SET search_path = frozen, pg_catalog, public")
    p.compare("SELECT count(*) FROM a_offers, shops WHERE ends > now()")
    p.compare("SELECT open_offers()")
    p.both("CREATE FUNCTION public.now(days int) RETURNS int RETURN days; SET search_path = public, pg_catalog")
    p.compare("SELECT now(1), open_offers() FROM a_offers WHERE ends < now()", may_refuse=False)
    p.finish()
