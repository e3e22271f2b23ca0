#!/usr/bin/python3
"""A READ COMMITTED transaction that has read now() in one store, and then runs code that reads it in another, succeeds at its first try
and sees one time. So it does in either order, after a pause, and under a savepoint.
"""
import itertools
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE @ (n int, at timestamptz DEFAULT now()); INSERT INTO @ VALUES (1);
    CREATE FUNCTION @_stamp() RETURNS timestamptz LANGUAGE sql AS 'SELECT now() FROM (SELECT count(*) FROM @) n';
    CREATE FUNCTION @_touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := transaction_timestamp(); RETURN NEW; END';
    CREATE TRIGGER touch BEFORE UPDATE ON @ FOR EACH ROW EXECUTE FUNCTION @_touch();
    CREATE FUNCTION @_runs(q text, OUT t timestamptz) LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM @; EXECUTE '' || q INTO t; END $$;
    CREATE FUNCTION @_late() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO @ VALUES (3, now()); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER late AFTER INSERT ON @ INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.n = 9) EXECUTE FUNCTION @_late();
    CREATE VIEW @_fresh AS SELECT now() FROM @ LIMIT 1;
    CREATE RULE r AS ON INSERT TO @_fresh DO INSTEAD INSERT INTO @ VALUES (2, now()) RETURNING at;"""
FORMS = ["SELECT @_stamp()", "UPDATE @ SET n = n WHERE n = 1 RETURNING at", "INSERT INTO @ SELECT 2 UNION SELECT 2 RETURNING at", "TABLE @_fresh", "INSERT INTO @_fresh DEFAULT VALUES RETURNING now",
         "SELECT @_runs('SELECT @_stamp()')", "SELECT @_runs('INSERT INTO @ DEFAULT VALUES RETURNING at')", "SELECT @_runs('SELECT n' || 'ow()')"]
KINDS = itertools.count()  # a router remembers what each first statement has needed

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0], prepare_threshold=None)
    conn.execute(SCHEMA.replace("@", "near") + SCHEMA.replace("@", "far"))
    c.split("g", "far", "s1")
    wrong: list[object] = []

    def play(first: str, *steps: str, pause: float = 0) -> None:
        start = f"SELECT now() FROM {first} AS kind{next(KINDS)} LIMIT 1"
        for _ in range(40):
            conn.execute(f"BEGIN; {start}; COMMIT")
        conn.execute("BEGIN")
        time.sleep(pause)
        now = answer(conn, start)
        if (got := [answer(conn, sql) for sql in steps][-1]) != now:
            wrong.append((first, steps, got))
        conn.execute("ROLLBACK")

    for first, table in ("far", "near"), ("near", "far"):
        for form in FORMS:
            play(first, form.replace("@", table))
        play(first, f"SELECT {table}_stamp()", pause=0.2)
        play(first, "SAVEPOINT s", f"SELECT {table}_stamp()", "ROLLBACK TO s", f"SELECT {table}_stamp()")
        play(first, "SAVEPOINT s", f"SELECT {table}_stamp()", "ROLLBACK TO s", "RELEASE s", f"SELECT {table}_stamp()")
        play(first, f"SELECT {table}_stamp()", "RESET ALL", f"SELECT {table}_stamp()")
        play(first, f"DECLARE k CURSOR FOR TABLE {table}_fresh", "RESET ALL", "FETCH k")
        play(first, f"INSERT INTO {table} VALUES (9, NULL)", "RESET ALL", "COMMIT", f"SELECT max(at) FROM {table}")
    conn.execute("""CREATE FUNCTION far_from(OUT t timestamptz) LANGUAGE plpgsql AS $$ BEGIN
            FOR t IN EXECUTE max('SELECT current_' || CASE n WHEN 1 THEN 'timestamp' END) FROM far -- with no SELECT
            LOOP RETURN; END LOOP; END $$""")
    play("near", "SELECT far_runs('SELECT CURRENT_TIMESTAMP')")
    play("near", "SELECT far_from()")
    verdict(not wrong, f"forms that failed or saw another time: {wrong}")
