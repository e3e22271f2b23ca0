#!/usr/bin/python3
"""From `move` until the flip, a function that inserts a child with no parent goes on to its later statements. Its client gets their notices
and their error, not 23503. So a client that tells a missing parent by that code misses it. Nothing is kept. CONTROL=1 begins no move.

Promise: a key between stores gives PostgreSQL's error at the same statement.
Cause: one store now runs such code, and the router checks the key only at the end. MindsKeys (cross/routine/ties.go) does not count
a later statement's error or notice as a way to tell.
"""
import sys

sys.dont_write_bytecode = True
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_products (id int PRIMARY KEY, price int); CREATE TABLE lines (product int REFERENCES a_products);
CREATE FUNCTION add_line(wanted int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE cost int;
BEGIN INSERT INTO lines VALUES (wanted); SELECT price INTO STRICT cost FROM a_products WHERE id = wanted; RETURN cost; END $$"""

with pair(SCHEMA, s1="", s2="", stores="shared,s1") as p:
    p.cluster("group", "create", "g", "--owner", "g", "--tables", "a_*")
    if not CONTROL:
        p.cluster("move", "g", "--to", "s1")
    p.compare("SELECT add_line(9)", may_refuse=False)
    p.finish()
