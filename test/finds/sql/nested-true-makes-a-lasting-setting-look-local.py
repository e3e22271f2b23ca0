#!/usr/bin/python3
"""A function that puts a setting back by set_config('app.tenant', current_setting('app.saved', true), false) is ignored at the commit,
if a function in another store had changed it. The session silently stays the other tenant, and reads that tenant's rows.

Promise: T1, and sessions.md "Settings and roles hold in every store, however they were set". Caused by the fix e732c257; 04ecc954 is right.
Cause: analyze.AssignmentsIn takes the first ", true)" for set_config's third argument, so MayLast is false and lastToChange drops the change.
CONTROL=1 writes current_setting('app.saved') with one argument.
"""
from pair import pair
from rig import CONTROL

SCHEMA = f"""
CREATE TABLE docs (tenant text, body text); INSERT INTO docs VALUES ('1', 'mine'), ('2', 'theirs');
CREATE TABLE a_entries (t text); CREATE TABLE b_exits (t text);
ALTER TABLE a_entries ADD id serial PRIMARY KEY; ALTER TABLE b_exits ADD id serial PRIMARY KEY;
CREATE FUNCTION enter(tenant text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN PERFORM set_config('app.tenant', tenant, false); INSERT INTO a_entries VALUES (tenant); END $$;
CREATE FUNCTION leave() RETURNS void LANGUAGE plpgsql AS $$
BEGIN PERFORM set_config('app.tenant', current_setting('app.saved'{"" if CONTROL else ", true"}), false); INSERT INTO b_exits VALUES ('x'); END $$;
"""
with pair(SCHEMA) as p:
    for sql in ("SET app.tenant = '1'", "SET app.saved = '1'", "BEGIN", "SELECT enter('2')", "SELECT leave()", "COMMIT"):
        p.both(sql)
    p.compare("SELECT body FROM docs WHERE tenant = current_setting('app.tenant')", may_refuse=False)
    p.finish()
