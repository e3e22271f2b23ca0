#!/usr/bin/python3
"""Each kind of statement that calls another server by dblink does so as often as on one PostgreSQL, or is refused before it has."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, plain, verdict

SCHEMA = """CREATE EXTENSION dblink; CREATE TABLE home (id int PRIMARY KEY, n int); INSERT INTO home VALUES (1, 1), (2, 2);
CREATE TABLE away (id int PRIMARY KEY, n int, home int REFERENCES home ON DELETE CASCADE); INSERT INTO away VALUES (1, 1, 1), (2, 2, 2);
CREATE TABLE priced (id int PRIMARY KEY, n int); INSERT INTO priced VALUES (1, 1); CREATE SEQUENCE s;
CREATE VIEW far AS SELECT n FROM dblink('{}', 'SELECT 1 FROM nextval(''calls'')') t (n int);
CREATE FUNCTION ring() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN n FROM far; END $$;
CREATE FUNCTION ring_stably() RETURNS int LANGUAGE sql STABLE AS 'TABLE far';
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM ring(); RETURN OLD; END $$;
CREATE TRIGGER tell AFTER DELETE ON away FOR EACH ROW EXECUTE FUNCTION tell()"""
CASES = [
    "SELECT * FROM far JOIN away ON id = far.n", "SELECT * FROM far JOIN away a ON a.id = far.n JOIN home h ON h.id = a.home",
    "SELECT * FROM away a JOIN home h USING (id) WHERE a.id = (TABLE far)", "SELECT * FROM away a JOIN home h USING (id) WHERE h.id IN (TABLE far)",
    "SELECT ring() FROM away JOIN home USING (id)", "SELECT * FROM away JOIN home USING (id) WHERE away.id = (SELECT ring())",
    "SELECT * FROM away JOIN home USING (id) WHERE away.id = (SELECT ring_stably())",
    "WITH f AS (TABLE far) SELECT * FROM f, away, home WHERE away.id = f.n AND home.id = f.n",
    "UPDATE away SET n = ring() FROM home WHERE home.id = away.id", "UPDATE away SET n = 5 WHERE id = (TABLE far)",
    "BEGIN; SELECT * FROM home WHERE id = (TABLE far) FOR UPDATE; COMMIT", "INSERT INTO away SELECT 3, n, 1 FROM far",
    "DELETE FROM home WHERE id = 1 + (TABLE far)", "BEGIN; DECLARE c CURSOR FOR SELECT * FROM far, away, home; FETCH ALL c; COMMIT",
    "SELECT set_config('a.b', ring()::text, false)", "SELECT pg_notify('c', ring()::text)", "SELECT pg_advisory_xact_lock(ring())", "SELECT setval('s', ring())",
    "CREATE TABLE made AS TABLE far", "CREATE TABLE joined AS SELECT far.n FROM far, away, home", "CREATE MATERIALIZED VIEW kept AS TABLE far", "REFRESH MATERIALIZED VIEW kept",
    "ALTER TABLE priced ADD m int DEFAULT ring()", "DO $$ BEGIN PERFORM ring(); CREATE TABLE inside (); END $$",
    "EXPLAIN SELECT * FROM far, away, home", "COPY (SELECT * FROM far, away, home) TO '/dev/null'",
]

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    theirs.execute("CREATE SEQUENCE calls; SELECT nextval('calls')")
    for conn in ours, theirs:
        conn.execute(SCHEMA.format(reference))
    c.split("g", "away,priced", "s1")
    counter, wrong = connect(reference), []

    def calls(conn, sql) -> tuple[int, bool]:
        before = counter.execute("SELECT last_value FROM calls").fetchone()[0]
        refused = answer(conn, sql) == "ERROR 0A000"
        conn.execute("ROLLBACK")
        return counter.execute("SELECT last_value FROM calls").fetchone()[0] - before, refused

    for sql in CASES:
        (got, refused), (expected, _) = calls(ours, sql), calls(theirs, sql)
        if got != (0 if refused else expected):
            wrong.append(f"{sql}: {got} calls for {expected}{', and refused' if refused else ''}")
    verdict(not wrong, "\n".join(["expected as many calls as on one PostgreSQL", *wrong]))
