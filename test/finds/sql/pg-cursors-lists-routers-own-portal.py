#!/usr/bin/python3
"""A simple query of pg_cursors lists the session's cursors, and no other (T1, S9). Eight of Django's own tests fail on this.

The control looks for named cursors only.
"""
from pair import pair
from rig import CONTROL

with pair("CREATE TABLE a_t (id int); CREATE TABLE t (id int)", s2="") as p:
    LIST = "SELECT name FROM pg_cursors" + (" WHERE name <> ''" if CONTROL else "") + " ORDER BY 1"
    for sql in ["BEGIN", LIST, "DECLARE c CURSOR FOR TABLE a_t", LIST, "COMMIT"]:
        p.compare(sql)
    p.finish()
