#!/usr/bin/python3
"""A deferrable trigger fires when PostgreSQL would fire it, or the transaction is refused: after a function's SET CONSTRAINTS, in its store or another,
in a procedure that commits, and on temporary tables. Breaks T1.
"""
from pair import pair
from rig import answer

LEDGER = """CREATE {temp} TABLE {a}entry (n int); CREATE {temp} TABLE {a}leg (n int); CREATE {temp} TABLE {a}total (n bigint);
    CREATE FUNCTION {a}post() RETURNS trigger LANGUAGE plpgsql AS
    $$BEGIN EXECUTE 'INSERT INTO {a}leg VALUES (' || NEW.n || ')'; INSERT INTO {a}leg VALUES (-NEW.n); RETURN NULL; END$$;
    CREATE FUNCTION {a}add_up() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO {a}total SELECT sum(n) FROM {a}leg; RETURN NULL; END$$;
    CREATE CONSTRAINT TRIGGER post AFTER INSERT ON {a}entry INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION {a}post();
    CREATE CONSTRAINT TRIGGER {a}add_up AFTER INSERT ON {a}leg DEFERRABLE INITIALLY {first} FOR EACH ROW EXECUTE FUNCTION {a}add_up();"""
SCHEMA = LEDGER.format(temp="", a="a_", first="IMMEDIATE") + LEDGER.format(temp="", a="b_", first="DEFERRED") + """CREATE TABLE near (n int);
    CREATE FUNCTION run(s text) RETURNS int LANGUAGE plpgsql AS $$BEGIN EXECUTE s; RETURN 1; END$$;
    CREATE FUNCTION defer() RETURNS int LANGUAGE plpgsql AS $$BEGIN SET CONSTRAINTS a_add_up DEFERRED; RETURN 1; END$$;
    CREATE FUNCTION hurry() RETURNS int LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SET CONSTRAINTS ' || 'ALL IMMEDIATE'; RETURN 1; END$$;
    CREATE PROCEDURE book() LANGUAGE plpgsql AS $$BEGIN COMMIT; INSERT INTO b_entry VALUES (5); END$$"""
MAY_BE_REFUSED = [
    "INSERT INTO a_entry VALUES (defer())",
    "INSERT INTO a_entry VALUES (run('SET CONSTRAINTS ALL DEFERRED'))",
    "SELECT defer(), count(*) FROM near; INSERT INTO a_leg VALUES (1); INSERT INTO a_leg VALUES (-1)",
    "INSERT INTO b_leg VALUES (1); SELECT hurry(), count(*) FROM near; INSERT INTO b_total SELECT count(*) + 10 FROM b_total",
    "CALL book()",
]
MUST_WORK = [
    "INSERT INTO a_leg VALUES (defer()); INSERT INTO a_leg VALUES (-1); INSERT INTO b_leg VALUES (2); INSERT INTO near VALUES (1)",
    "SET CONSTRAINTS ALL DEFERRED; INSERT INTO a_entry VALUES (3); INSERT INTO b_entry VALUES (4)",
    "SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO b_entry VALUES (3); SET CONSTRAINTS post DEFERRED; INSERT INTO b_entry VALUES (4)",
    "INSERT INTO my_entry VALUES (7)",
]

with pair(SCHEMA) as p:
    for statement in LEDGER.format(temp="TEMP", a="my_", first="DEFERRED").split("CREATE")[1:]:
        p.both("CREATE" + statement)
    for sql in MAY_BE_REFUSED + MUST_WORK:
        p.compare(sql, may_refuse=sql in MAY_BE_REFUSED)
        for a in ("a_", "b_", "my_"):
            totals = f"SELECT n FROM {a}total ORDER BY n"
            p.judge(sql, answer(p.theirs, totals), answer(p.ours, totals))
            p.both(f"DELETE FROM {a}leg; DELETE FROM {a}total")
    p.finish()
