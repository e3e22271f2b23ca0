#!/usr/bin/python3
"""A job runs the steps that a table holds, and its first is LOCK of a moved table. That succeeds, and has locked only the first store's placeholder.
Another session's insert goes through, so a job that copies the rows and then deletes them removes one that it never copied.

Breaks the rule of one PostgreSQL's answer, and docs/sql.md ("Another store's table ... that only dynamic SQL reaches" is refused).
CONTROL=1 leaves the table in the first store."""
from pair import REFUSED, pair
from rig import CONTROL, answer

T = "events" if CONTROL else "a_events"
with pair(f"""CREATE TABLE a_other (id int PRIMARY KEY); CREATE TABLE {T} (id int PRIMARY KEY); INSERT INTO {T} VALUES (1);
    CREATE TABLE steps (command text); INSERT INTO steps VALUES ('LOCK TABLE {T} IN EXCLUSIVE MODE');
    CREATE FUNCTION begin_job() RETURNS void LANGUAGE plpgsql AS $$ DECLARE step text; BEGIN FOR step IN SELECT command FROM steps LOOP EXECUTE step; END LOOP; END $$""", s2="") as p:
    p.both("BEGIN")
    if answer(p.ours, "SELECT begin_job()") != REFUSED:
        p.theirs.execute("SELECT begin_job()")
        results = []
        for job, writer in zip((p.ours, p.theirs), p.connect()):
            copied = answer(job, f"TABLE {T}")
            writer.execute("SET lock_timeout = '1s'")
            results.append((copied, answer(writer, f"INSERT INTO {T} VALUES (2)"), answer(job, f"DELETE FROM {T}")))
        p.judge("the copy, another's insert under the lock, and the delete", results[1], results[0])
    p.both("ROLLBACK")
    p.both(f"CREATE FUNCTION look() RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'CREATE TEMP TABLE scratch (LIKE {T}); DROP TABLE scratch'; RETURN 1; END $$")
    p.compare("SELECT look()", may_refuse=False)
    p.both(f"""CREATE FUNCTION shut() RETURNS void LANGUAGE plpgsql AS $$ BEGIN LOCK {T}; END $$;
        CREATE FUNCTION by_name() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT shut()'; END $$""")
    p.judge("a function that only dynamic SQL calls", [("",)] if CONTROL else REFUSED, answer(p.ours, "SELECT by_name()"))
    for mode in "ROW SHARE", "ROW EXCLUSIVE":
        p.both(f"UPDATE steps SET command = 'LOCK {T} IN {mode} MODE'")
        p.judge(mode, [("",)] if CONTROL else REFUSED, answer(p.ours, "SELECT begin_job()"))
    p.both(f"UPDATE steps SET command = 'CREATE TEMP VIEW locking AS SELECT FROM {T} FOR UPDATE; DROP VIEW locking'")
    p.compare("SELECT begin_job()", may_refuse=False)
    p.both("UPDATE steps SET command = 'LOCK steps'")
    p.both(f"BEGIN; LOCK {T}, steps")
    p.compare("SELECT begin_job()", may_refuse=False)
    p.finish()
