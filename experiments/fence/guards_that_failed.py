#!/usr/bin/python3
"""Two guards that were tried for open bugs, and what is wrong with each. See journal/open-in-moves.md.

Run it from the project's root, on PostgreSQL 16 or later: CLEAVE=unused PORT=20000 /usr/bin/python3 experiments/fence/guards_that_failed.py
"""
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, "test/finds")
from rig import answer, connect, plain

WRAPPER = """CREATE FUNCTION bare_in(bigint) RETURNS regclass LANGUAGE internal STABLE STRICT AS 'regclassin';
    CREATE FUNCTION wrapped_in(bigint) RETURNS regclass LANGUAGE plpgsql STABLE STRICT AS $$
        BEGIN IF current_query() IS NULL THEN RAISE 'a fast-path call'; END IF; RETURN public.bare_in($1); END $$;
    UPDATE pg_type SET typinput = 'wrapped_in' WHERE typname = 'regclass'"""
LOUD = """CREATE TABLE t (k int); CREATE FUNCTION loud() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET LOCAL log_min_messages = warning; RETURN NULL; END $$"""

with plain() as dsn:
    db = connect(dsn)

    print("A trigger that turns a direct writer's log up")
    db.execute(LOUD + "; CREATE TRIGGER early BEFORE INSERT ON t EXECUTE FUNCTION loud()")
    db.execute("BEGIN; INSERT INTO t VALUES (1); SET LOCAL log_min_messages = error")
    print("  at once, with a later SET:", answer(db, "SHOW log_min_messages"))
    db.execute("COMMIT; CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION loud()")
    print("  deferred:", [answer(db, "INSERT INTO t VALUES (1); " + ddl) for ddl in ("TRUNCATE t", "CREATE INDEX ON t (k)")])

    print("Wrapping regclass's input function")
    for sql in "SELECT", WRAPPER:
        db.execute(sql)
        start = time.monotonic()
        db.execute("SELECT cardinality(('{' || repeat('t,', 99999) || 't}')::regclass[])")
        print(f"  {(time.monotonic() - start) * 10:.1f} us each;", answer(connect(dsn), "SELECT pg_input_is_valid('absent', 'regclass')"))
