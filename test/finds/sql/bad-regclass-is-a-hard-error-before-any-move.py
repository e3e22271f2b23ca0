#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""Asking whether a name is a valid regclass raises the error that it should report, in any cluster, before any move.
CONTROL=1 asks about a table that exists."""
from pair import pair
from rig import CONTROL

NAME = "t" if CONTROL else "absent"
with pair("CREATE TABLE t ()", s1="", s2="") as p:
    p.compare(f"SELECT pg_input_is_valid('{NAME}', 'regclass')", may_refuse=False)
    p.compare(f"SELECT sql_error_code FROM pg_input_error_info('{NAME}', 'regclass')", may_refuse=False)
    p.compare(f"""SELECT JSON_VALUE('"{NAME}"', '$' RETURNING regclass)::text""", may_refuse=False)
    p.finish()
