#!/usr/bin/python3
"""A client clears a function's setting by SELECT set_config($1, $2, $3), or another spelling of that, and keeps its session.

Promise: sessions.md "Settings hold in every store, however they were set". CONTROL=1 writes false.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_entries (t text, id serial PRIMARY KEY); CREATE TABLE one AS SELECT 1;
CREATE FUNCTION enter(tenant text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN PERFORM set_config('app.tenant', tenant, false); INSERT INTO a_entries VALUES (tenant); END $$;
"""
FORMS = [("set_config(%s, %s, false)", ["app.tenant", ""])] + ([] if CONTROL else [
    ("set_config(%s, %s, %b)", ["app.tenant", "", False]), ("set_config(%s, %s, %t)", ["App.Tenant", "", False]),
    ("set_config(%s, %s, %b)", ["app.tenant", "", True]), ("set_config(%s::text, '', %s::boolean) FROM one", ["app.tenant", "off"]),
    ("set_config('app.tenant', '', 'f') FROM one", None), ("set_config('app.tenant', left(');', 0), FALSE)", None),
    ("set_config(%s, '', %s) FROM one WHERE false", ["app.tenant", False])])

with pair(SCHEMA, s2="") as p:
    for call, params in FORMS:
        for sql in ("SET app.tenant = ''", "BEGIN", "SELECT enter('2')"):
            p.both(sql)
        for conn in (p.ours, p.theirs):
            conn.execute(f"SELECT {call}", params)
        if not (p.compare("COMMIT", may_refuse=False) and p.compare("SHOW app.tenant", may_refuse=False)):
            break
    p.finish()
