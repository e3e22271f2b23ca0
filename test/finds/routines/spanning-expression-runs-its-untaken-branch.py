#!/usr/bin/python3
# Expected to fail.
"""In code that spans stores, CASE WHEN is_number(s) THEN s::int ELSE 0 END casts s although the test is false. The function gets 22P02,
or its handler runs and the writes of its block are undone, with no error. `check` passes it. CONTROL=1 moves nothing.

Breaks T1 and W2. Cause: writer.expression in internal/cross/routine/call.go makes a query of an expression that calls a function, and
run.query gives it the variables as parameters. The store plans that with their values, and so computes s::int at once.
PL/pgSQL plans an expression with no table without the values, and evaluates it from left to right.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_orders (id int PRIMARY KEY, discount int); CREATE TABLE log (entry text);
CREATE FUNCTION is_number(s text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN s ~ '^[0-9]+$'; END $$;
CREATE FUNCTION place(new_id int, coupon text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    off int;
BEGIN
    INSERT INTO log VALUES ('order ' || new_id);
    off := CASE WHEN is_number(coupon) THEN coupon::int ELSE 0 END;
    INSERT INTO a_orders VALUES (new_id, off);
    RETURN 'placed';
EXCEPTION WHEN OTHERS THEN
    RETURN 'declined: ' || SQLSTATE;
END $$
"""

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    p.compare("SELECT place(1, '15')")
    p.compare("SELECT place(2, 'SPRING')")
    p.compare("SELECT * FROM a_orders ORDER BY id", may_refuse=False)
    p.finish()
