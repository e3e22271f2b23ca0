#!/usr/bin/python3
"""A procedure locks a moved table by dynamic SQL, and commits. That succeeded while another session held the table, since it had only the placeholder.
If the code or an argument gives the table's name, it must be refused before it has written. A LOCK of its own store's table must work."""
from pair import REFUSED, pair
from rig import answer

CODE = {
    "constant()": "EXECUTE 'LOCK TABLE ONLY public.a_events IN SHARE MODE NOWAIT'",
    "template(t text)": "EXECUTE format('LOCK %I IN SHARE MODE NOWAIT', t)",
    "joined(t text)": "EXECUTE 'LOCK TABLE ' || t || ' NOWAIT'",
    "whole(command text)": "EXECUTE command",
    "labelled(label text)": "RAISE NOTICE 'lock a_events is not needed for %', label; EXECUTE 'LOCK log IN SHARE MODE'",
}
SCHEMA = """CREATE TABLE a_events (id int PRIMARY KEY); CREATE TABLE log (); CREATE SCHEMA own; CREATE TABLE a_twins (id int PRIMARY KEY); CREATE TABLE own.a_twins ();
    CREATE PROCEDURE beside(t text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('LOCK %I', t); INSERT INTO a_events VALUES (1); COMMIT; END $$;""" + "".join(
    f"CREATE PROCEDURE {head} LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log DEFAULT VALUES; COMMIT; {body}; COMMIT; END $$;" for head, body in CODE.items())

with pair(SCHEMA, s1="public.a_*", s2="") as p:
    for sql in "CALL template('log')", "CALL joined('own.a_twins')", "CALL whole('LOCK log')", "CALL labelled('a_events')", "CALL beside('a_events')":
        p.compare(sql, may_refuse=False)
    holders = p.connect()
    for holder in holders:
        holder.execute("BEGIN; LOCK a_events")
    for sql in ("CALL constant()", "CALL template('a_events')", "CALL joined('a_events')", "CALL whole('LOCK a_events NOWAIT')",
                "CALL whole('LOCK log, ONLY a_events NOWAIT')", "CALL whole('LOCK a_events * NOWAIT')",
                "DO $$ BEGIN EXECUTE 'LOCK a_events NOWAIT'; COMMIT; END $$"):
        p.compare(sql)
    p.judge("a parameter", REFUSED, answer(p.ours, "CALL template(%s)", ["a_events"]))
    p.compare("SELECT count(*) FROM log", may_refuse=False)
    p.finish()
