#!/usr/bin/python3
"""Code that spans stores selects a variable into a record, and assigns to that field. The field keeps the variable's scale or length.
So it does from another record's field, unless no table has filled that, which is refused. CONTROL=1 casts the variable to its own type in the query."""
from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = f"""CREATE TABLE a_orders (id int PRIMARY KEY, total numeric(8,2)); CREATE TABLE b_plans (parts int); CREATE TABLE b_ledger (amount numeric);
INSERT INTO b_plans VALUES (3);
CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
    SELECT NEW.total{"::numeric(8,2)" if CONTROL else ""} AS due, parts INTO r FROM b_plans;
    r.due := r.due / r.parts;
    INSERT INTO b_ledger VALUES (r.due);
    RETURN NULL;
END $$;
CREATE TRIGGER bill AFTER INSERT ON a_orders FOR EACH ROW EXECUTE FUNCTION bill();
CREATE FUNCTION shorten(word text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE code varchar(3) := 'x'; r record; BEGIN
    PERFORM FROM a_orders;
    FOR r IN SELECT c FROM b_plans, (SELECT code AS c) s LOOP
        SELECT word INTO r.c FROM a_orders;
    END LOOP;
    RETURN r.c;
END $$;
CREATE FUNCTION dues() RETURNS TABLE (due numeric) LANGUAGE plpgsql AS $$ DECLARE total numeric(8,2) := 1; BEGIN
    PERFORM FROM a_orders;
    RETURN QUERY SELECT total FROM b_plans;
END $$"""
PASSED_ON = """CREATE FUNCTION third() RETURNS numeric LANGUAGE plpgsql AS $$ DECLARE o record; r record; BEGIN
    SELECT total INTO o FROM a_orders;
    SELECT o.total AS due, parts INTO r FROM b_plans;
    r.due := r.due / r.parts;
    RETURN r.due;
END $$"""

with pair(SCHEMA, s2="") as p:
    p.compare("INSERT INTO a_orders VALUES (1, 10)")
    p.compare("SELECT amount::text FROM b_ledger")
    for sql in "SELECT shorten('ab')", "SELECT shorten('abcd')", "SELECT * FROM dues()":
        p.compare(sql, may_refuse=False)
    p.both(PASSED_ON)
    p.compare("SELECT third()", may_refuse=False)
    p.both(PASSED_ON.replace("CREATE", "CREATE OR REPLACE").replace("SELECT total INTO o FROM a_orders", "PERFORM FROM a_orders; SELECT 1::numeric(8,2) AS total INTO o"))
    p.judge("a field that is passed on", "ERROR 0A000", answer(connect(p.dsns[0]), "SELECT third()"))
    p.finish()
