#!/usr/bin/python3
"""A function that updates a column with a setting's name has not set that setting, so pg_settings still answers
a session whose driver gave a time zone at start-up, as JDBC does.

Promise: sessions.md refuses that only for a setting that a function may have set. CONTROL=1 has the UPDATE on one line.
"""
from pair import pair
from rig import CONTROL, answer, connect

UPDATES = ["UPDATE a_users SET timezone = 'Asia/Tokyo'"] if CONTROL else [
    "UPDATE a_users\nSET timezone = 'Asia/Tokyo'", "EXECUTE 'UPDATE ' || quote_ident('a_users') || ' SET timezone = NULL'",
    "INSERT INTO a_users VALUES (1) ON CONFLICT (id) DO UPDATE -- then set timezone\nSET timezone = NULL"]

with pair("CREATE TABLE a_users (id int PRIMARY KEY, timezone text)", s2="") as p:
    for update in UPDATES:
        p.both(f"""CREATE OR REPLACE FUNCTION relocate() RETURNS void LANGUAGE plpgsql AS $$
            BEGIN PERFORM FROM a_users; {update}; PERFORM set_config('app.moved', 'on', true); END $$""")
        results = []
        for dsn in p.dsns:
            conn = connect(dsn, options="-c timezone=UTC")
            conn.execute("SELECT relocate()")
            results.append(answer(conn, "SELECT source FROM pg_settings WHERE name = 'TimeZone'"))
        p.judge(update, results[1], results[0])
    p.finish()
