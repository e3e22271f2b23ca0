#!/usr/bin/python3
# Expected to fail.
"""A client that clears a function's setting by SELECT set_config($1, $2, $3) loses its session at the commit. No fault.

Promise: sessions.md "Settings hold in every store, however they were set"; it allows 57P02 only for functions that MAY have changed one back.
Caused by the fix e732c257; 04ecc954 is right.
Cause: AssignmentsIn reads only a literal true or false, so $3 (or 'f') is "perhaps local" and lastToChange gives up. CONTROL=1 writes false.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_entries (t text, id serial PRIMARY KEY);
CREATE FUNCTION enter(tenant text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN PERFORM set_config('app.tenant', tenant, false); INSERT INTO a_entries VALUES (tenant); END $$;
"""
with pair(SCHEMA, s2="") as p:
    for sql in ("SET app.tenant = ''", "BEGIN", "SELECT enter('2')"):
        p.both(sql)
    for conn in (p.ours, p.theirs):
        conn.execute(f"SELECT set_config(%s, %s, {'false' if CONTROL else '%s'})", ["app.tenant", ""] + ([] if CONTROL else [False]))
    p.compare("COMMIT", may_refuse=False)
    p.compare("SHOW app.tenant", may_refuse=False)
    p.finish()
