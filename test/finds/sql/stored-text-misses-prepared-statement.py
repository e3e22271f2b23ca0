#!/usr/bin/python3
"""A function runs a text from a table, under a handler. It must find the session's prepared statement and its cursor in another store,
or be refused. A text that needs neither must run, and leave both as they were."""
from pair import pair

TEXTS = ("EXECUTE mine", "FETCH cur", "EXECUTE twice(2)", "MOVE cur", "DEALLOCATE mine", "CLOSE cur")
SCHEMA = f"""CREATE TABLE a_t (id int PRIMARY KEY); INSERT INTO a_t VALUES (2);
CREATE TABLE jobs (id serial, command text); INSERT INTO jobs (command) SELECT unnest(ARRAY{[*TEXTS, "SELECT 7", "FETCH near", "SELECT 1 / 0"]});
CREATE FUNCTION run(job int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE got text; command text := (SELECT command FROM jobs WHERE id = job);
BEGIN IF command ~ '^[EFS]' THEN EXECUTE command INTO got; ELSE EXECUTE command; END IF; RETURN got; EXCEPTION WHEN OTHERS THEN RETURN 'none'; END $$;
CREATE PROCEDURE commit_and_run(job int, INOUT got text) LANGUAGE plpgsql AS 'BEGIN DELETE FROM jobs WHERE id < 0; COMMIT; got := run(job); END'"""

with pair(SCHEMA, s2="") as p:
    p.both("PREPARE mine AS SELECT 1; PREPARE twice (int) AS SELECT $1 * 2")
    for job in range(1, len(TEXTS) + 4):
        p.both("BEGIN; DECLARE cur CURSOR FOR TABLE a_t")
        p.both("SELECT pg_sleep(0.15) FROM a_t")  # after which it would be too late to take the first store's time
        p.both("DECLARE near CURSOR FOR SELECT min(id) FROM jobs; SAVEPOINT s")
        p.compare(f"SELECT run({job})", may_refuse=job <= len(TEXTS))
        p.both("ROLLBACK TO s")
        for sql in (f"SELECT run({len(TEXTS) + 1})", "EXECUTE mine", "FETCH cur", "COMMIT"):
            p.compare(sql, may_refuse=False)
    p.compare("CALL commit_and_run(1, NULL)")
    p.compare(f"CALL commit_and_run({len(TEXTS) + 1}, NULL)", may_refuse=False)
    for conn in p.connect():  # the next user of the connection finds nothing
        p.judge("another session", [("none",)], conn.execute("SELECT run(1)").fetchall())
    p.finish()
