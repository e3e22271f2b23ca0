#!/usr/bin/python3
# Expected to fail.
# Needs the newer PostgreSQL.
"""Asking whether a name is a valid regclass raises the error that it should report, once the database is split.
Cause: regclass's input function is wrapped in PL/pgSQL (22_setval.sql), which cannot pass a soft error on. CONTROL=1 asks about a table that exists."""
from pair import pair
from rig import CONTROL

NAME = "t" if CONTROL else "absent"
with pair("CREATE TABLE t (); CREATE TABLE a_t (id serial)", s2="") as p:
    p.compare(f"SELECT pg_input_is_valid('{NAME}', 'regclass')", may_refuse=False)
    p.compare(f"SELECT sql_error_code FROM pg_input_error_info('{NAME}', 'regclass')", may_refuse=False)
    p.compare(f"""SELECT JSON_VALUE('"{NAME}"', '$' RETURNING regclass)::text""", may_refuse=False)
    p.finish()
