#!/usr/bin/python3
"""The application has a cast from varchar to an array type, for lists such as 'new,sale'. Code that spans stores passes such arrays through it,
and so writes other values. `check` passes it. CONTROL=1 moves nothing.

Promise: code that spans stores writes the same rows as one PostgreSQL, or is refused.
Cause: catalog/load.sql marks the array's own name (_tag) as Recast, and quirksOf (cross/routine/values.go) looks up its items' (tag).
"""
import sys

sys.dont_write_bytecode = True
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TYPE tag AS ENUM ('new', 'sale'); CREATE TABLE a_products (id int); CREATE TABLE labels (tags tag[]);
CREATE FUNCTION tags_in(list varchar) RETURNS tag[] LANGUAGE sql STABLE AS $$
    SELECT array_agg(t) FROM unnest(enum_range(NULL::tag)) t WHERE t::text = ANY (string_to_array(list, ',')) $$;
CREATE CAST (varchar AS tag[]) WITH FUNCTION tags_in(varchar) AS ASSIGNMENT;
CREATE FUNCTION add_product(wanted tag[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN INSERT INTO a_products VALUES (1); INSERT INTO labels VALUES (wanted); END $$"""

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    p.compare("SELECT add_product('{new,sale}')")
    p.compare("SELECT tags::text FROM labels", may_refuse=False)
    p.finish()
