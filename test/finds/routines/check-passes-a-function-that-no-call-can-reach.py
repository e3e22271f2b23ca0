#!/usr/bin/python3
# Expected to fail.
"""`check` keeps spanning functions of which every call is refused after the flip: one named charge, since pg_catalog has a charge("char", "char"),
one with an overload of as many arguments, and one that only a view calls, which it keeps as a join. CONTROL=1 moves nothing.

Breaks T2 and W4. Cause: Survey.Function in internal/cross/routine/ties.go leaves out what Invoked (function.go) refuses, and that counts any
built-in namesake, whatever its arguments. checkViews in internal/move/check/schema.go counted on such a function's blocking the move.
"""
from foreseen import blocked_or_served

BODY = "LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM a_orders) + (SELECT count(*) FROM stock); END $$"
SCHEMA = f"""
CREATE TABLE a_orders (id int PRIMARY KEY); CREATE TABLE stock (sku int); INSERT INTO stock VALUES (1);
CREATE FUNCTION charge(id int) RETURNS int {BODY};
CREATE FUNCTION refund(id int) RETURNS int {BODY}; CREATE FUNCTION refund(reference text) RETURNS int {BODY};
CREATE FUNCTION on_hand(id int) RETURNS int {BODY}; CREATE VIEW shelf AS SELECT sku, on_hand(sku) FROM stock
"""

blocked_or_served(SCHEMA, ["SELECT charge(1)", "SELECT refund(1)", "SELECT * FROM shelf"])
