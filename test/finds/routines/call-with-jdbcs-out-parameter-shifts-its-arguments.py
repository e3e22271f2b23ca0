#!/usr/bin/python3
# Expected to fail.
"""JDBC sends {? = call f(?)} as select * from f($1, $2), with a $1 of type void that PostgreSQL drops. If f spans stores, the router keeps it.
A function with a default then runs with its arguments moved along by one, and stores them so. CONTROL=1 moves nothing.

Breaks T1 and W2. Cause: argumentsFor in internal/cross/routine/function.go matches arguments by place, and never looks at the parameters' types.
"""
from pair import pair
from rig import CONTROL

VOID, VARCHAR = 2278, 1043
SCHEMA = """
CREATE TABLE a_orders (customer text, coupon text); CREATE TABLE log (entry text);
CREATE FUNCTION place(buyer text, code text DEFAULT 'none') RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO a_orders VALUES (buyer, code);
    INSERT INTO log VALUES ('order');
    RETURN 'placed';
END $$
"""


def call(conn) -> object:
    result = conn.pgconn.exec_params(b"select * from place($1,$2) as result", [None, b"ann"], [VOID, VARCHAR])
    return result.error_field(ord("C")) or result.get_value(0, 0)


with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    if (got := call(p.ours)) != b"0A000":
        p.judge("the call", call(p.theirs), got)
    p.compare("SELECT * FROM a_orders", may_refuse=False)
    p.finish()
