#!/usr/bin/python3
# Expected to fail.
"""After a function that sets a custom setting and has "UPDATE users <newline> SET timezone = ...", SELECT * FROM pg_settings is refused
for the rest of a session whose driver gave a time zone at start-up, as JDBC does.

Promise: sessions.md refuses that only for a setting that a function may have set. Caused by the fix e732c257; 04ecc954 is right.
Cause: AssignmentsIn takes SET at the start of a line for the command. CONTROL=1 has the UPDATE on one line.
"""
from pair import pair
from rig import CONTROL, answer, connect

GAP = " " if CONTROL else "\n"
SCHEMA = f"""
CREATE TABLE a_users (id int PRIMARY KEY, timezone text);
CREATE FUNCTION relocate() RETURNS void LANGUAGE plpgsql AS $$
BEGIN UPDATE a_users{GAP}SET timezone = 'Asia/Tokyo'; PERFORM set_config('app.moved', 'on', true); END $$;
"""
with pair(SCHEMA, s2="") as p:
    results = []
    for dsn in p.dsns:
        conn = connect(dsn, options="-c timezone=UTC")
        conn.execute("SELECT relocate()")
        results.append(answer(conn, "SELECT source FROM pg_settings WHERE name = 'TimeZone'"))
    p.judge("the source", results[1], results[0])
    p.finish()
