#!/usr/bin/python3
"""A function that spans stores takes a composite type with a varchar(n). A ROW with a computed field gets 0A000 and the advice "Cast it",
also when it is cast. CONTROL=1 passes constants.

Promise: a function may use several stores if its client could send each of its statements itself.
Cause: takeArguments (cross/routine/function.go) finds every ROW in the argument, whether or not the client has cast it.
"""
import sys

sys.dont_write_bytecode = True
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TYPE item AS (quantity int, sku varchar(8)); CREATE TABLE a_lines (quantity int, sku text); CREATE TABLE log (entry text);
CREATE FUNCTION add_line(l item) RETURNS void LANGUAGE plpgsql AS $$
BEGIN INSERT INTO a_lines VALUES (l.quantity, l.sku); INSERT INTO log VALUES (l.sku); END $$"""

with pair(SCHEMA, s2="") as p:
    p.compare(f"SELECT add_line(ROW({'2' if CONTROL else '1 + 1'}, 'ab')::item)", may_refuse=False)
    p.finish()
