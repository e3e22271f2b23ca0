#!/usr/bin/python3
"""A moved table's function that calls pg_backend_pid() asks whether any session is idle in a transaction. It is told of its own store's alone.

Breaks the rule of one PostgreSQL's answer. CONTROL=1 moves nothing."""
from pair import pair
from rig import CONTROL

with pair("CREATE TABLE a_log (pid int, idle bigint); CREATE TABLE other (id int)", s1="" if CONTROL else "a_*", s2="") as p:
    p.both("""CREATE FUNCTION note() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN
        INSERT INTO a_log VALUES (pg_backend_pid(), (SELECT count(state) FROM pg_stat_activity WHERE state = 'idle in transaction')) RETURNING idle INTO n;
        RETURN n; END $$""")
    others = p.connect()
    for other in others:
        other.execute("BEGIN; INSERT INTO other VALUES (1)")
    p.compare("SELECT note()")
    p.finish()
