#!/usr/bin/python3
"""A migration that holds an advisory lock rolls back DDL with a dotted name, and then reads a setting whose name is a parameter, as SQLAlchemy does.
Its session must go on. CONTROL=1 commits the DDL.
"""
from pair import pair
from rig import CONTROL, answer

READ = "SELECT current_setting(%s::varchar)", ["default_table_access_method"]
with pair("CREATE TABLE a_other (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY)", s2="") as p:
    for sql in ("SELECT pg_advisory_lock(7)", "BEGIN", "COMMENT ON COLUMN t.id IS 'key'", "COMMIT" if CONTROL else "ROLLBACK"):
        p.both(sql)
    p.judge(READ[0], answer(p.theirs, *READ), answer(p.ours, *READ))
    p.finish()
