#!/usr/bin/python3
"""A transaction may send NOTIFY and then write one moved table whose trigger notifies too (S14). Its listeners hear what they would
on one PostgreSQL, in the same order. CONTROL=1 swaps the statements.
"""
from pair import pair
from rig import CONTROL, answer

SCHEMA = """CREATE TABLE a_jobs (id int);
CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NOTIFY jobs; RETURN NULL; END $$;
CREATE TRIGGER wake AFTER INSERT ON a_jobs EXECUTE FUNCTION wake();
CREATE TABLE a_quiet (id int); CREATE TABLE log (id int); CREATE TRIGGER wake AFTER INSERT ON a_quiet FOR EACH ROW WHEN (NEW.id < 0) EXECUTE FUNCTION wake()"""
JOB, LOG = "INSERT INTO a_jobs VALUES (1)", "INSERT INTO log VALUES (1)"
STEPS = ["NOTIFY cache", JOB]
CASES = [
    STEPS[::-1] if CONTROL else STEPS,
    [LOG, ("SELECT pg_notify(%s, %s)", ["cache", "it's a \\ é"]), "SELECT pg_notify('cache', NULL) AS sent", JOB, "NOTIFY cache, 'last'"],
    ["NOTIFY cache", "INSERT INTO a_quiet VALUES (1)", LOG],
    ["NOTIFY cache", "SAVEPOINT s", "NOTIFY cache, 'undone'", JOB, "ROLLBACK TO s", LOG],
    ["SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "SAVEPOINT s", "NOTIFY cache", "RELEASE s", "NOTIFY jobs", JOB],
    ["SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "SELECT pg_notify('cache', 'one store')", JOB],
    ["SET TRANSACTION READ ONLY", "NOTIFY cache", "NOTIFY cache"],
    ["NOTIFY cache", "DO $$ BEGIN EXECUTE reverse('sboj YFITON'); END $$"],
    ["NOTIFY cache", "SELECT pg_notify('', '')"],
    ["NOTIFY cache", "ROLLBACK AND CHAIN", JOB],
]

with pair(SCHEMA, s2="") as p:
    listeners, heard = p.connect(), ([], [])
    for conn, all_heard in zip(listeners, heard):
        conn.add_notify_handler(lambda n, to=all_heard: to.append((n.channel, n.payload)))
        conn.execute("LISTEN cache; LISTEN jobs")
    for number, case in enumerate(CASES):
        for step in ["BEGIN", *case, "COMMIT", f"NOTIFY jobs, '{number}'"]:
            step = (step,) if isinstance(step, str) else step
            p.judge(f"{number}: {step}", answer(p.theirs, *step), answer(p.ours, *step))
    p.compare("NOTIFY cache; INSERT INTO a_quiet VALUES (1); INSERT INTO log VALUES (1)", may_refuse=False)
    p.both("NOTIFY jobs, 'end'")
    for conn, all_heard in zip(listeners, heard):
        for _ in range(3000):
            if ("jobs", "end") in all_heard:
                break
            conn.execute("SELECT pg_sleep(0.02)")
    p.judge("what was heard", heard[1], heard[0])
    p.finish()
