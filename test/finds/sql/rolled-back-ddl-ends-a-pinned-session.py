#!/usr/bin/python3
"""A migration that holds an advisory lock or a temporary table rolls back DDL with a dotted name, and then reads a setting whose name is a parameter, as SQLAlchemy's
reflection does with psycopg 3. Its session is ended with 57P02, "another session had set t.id". There is no other session, no error and no fault.
That error fails 20 of SQLAlchemy 2.1's 749 ComponentReflectionTest cases, which all pass on PostgreSQL.

Promise: E1, E10, T1.
Cause: settingNames (router/settings/names.go) takes every dotted name in DDL for a setting, noteCustom marks those as perhaps defined after a rollback, and current_setting($1)
counts as a read of any name (stateInCall in sql/analyze/session.go). CONTROL=1 commits the DDL.
"""
from pair import pair
from rig import CONTROL, answer

READ = "SELECT current_setting(%s::varchar)", ["default_table_access_method"]
with pair("CREATE TABLE a_other (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY)", s2="") as p:
    for sql in ("SELECT pg_advisory_lock(7)", "BEGIN", "COMMENT ON COLUMN t.id IS 'key'", "COMMIT" if CONTROL else "ROLLBACK"):
        p.both(sql)
    p.judge(READ[0], answer(p.theirs, *READ), answer(p.ours, *READ))
    p.finish()
