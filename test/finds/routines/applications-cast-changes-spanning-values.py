#!/usr/bin/python3
# Expected to fail.
"""A schema has its own cast from varchar, as for 'Y' and 'N' to boolean. A function that spans stores passes every value of that type through it,
though it has no varchar: true becomes false, and is stored so. `check` passes it. CONTROL=1 leaves the casts out.

Breaks T1, W2 and P1. Cause: values come back to the copy as cleave_values[i]::type, of a varchar[] (declareInputs in
internal/cross/routine/copy.go, call.part in script.go, Invocation.result in function.go). That is the type's input function only if no cast exists.
"""
from pair import pair
from rig import CONTROL

CASTS = """
CREATE FUNCTION yes_no(varchar) RETURNS boolean IMMUTABLE LANGUAGE sql AS $$ SELECT $1 = 'Y' $$; CREATE CAST (varchar AS boolean) WITH FUNCTION yes_no AS ASSIGNMENT;
CREATE FUNCTION as_json(varchar) RETURNS jsonb IMMUTABLE LANGUAGE sql AS $$ SELECT to_jsonb($1) $$; CREATE CAST (varchar AS jsonb) WITH FUNCTION as_json AS ASSIGNMENT;
"""
SCHEMA = """
CREATE TABLE a_orders (paid boolean, body jsonb); CREATE TABLE log (entry text);
CREATE FUNCTION place(is_paid boolean, given jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO a_orders VALUES (is_paid, given);
    INSERT INTO log VALUES ('order');
END $$
"""

with pair(SCHEMA if CONTROL else CASTS + SCHEMA, s2="") as p:
    p.compare("""SELECT place(true, '{"sku": 1}')""")
    p.compare("SELECT * FROM a_orders", may_refuse=False)
    p.finish()
