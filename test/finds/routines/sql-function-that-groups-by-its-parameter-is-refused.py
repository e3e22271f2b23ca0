#!/usr/bin/python3
"""A function in SQL groups by an expression with a parameter, and selects it inside COALESCE or CASE. `cleave check` passes, and after the
flip every call gets 0A000: "must appear in the GROUP BY clause". CONTROL=1 moves nothing.

Promise: code that spans stores gives one PostgreSQL's answers, or a refusal that `cleave check` names before the move.
Cause: unfoldedRefs (cross/routine/bind.go) wraps a parameter only within CASE and COALESCE, so the two expressions no longer match.
The survey takes the store's 42803 for a store that could not tell (reason, in survey.go).
"""
import sys

sys.dont_write_bytecode = True
from foreseen import blocked_or_served

SCHEMA = """
CREATE TABLE a_orders (id int PRIMARY KEY, total int); INSERT INTO a_orders VALUES (1, 5), (2, 15), (3, NULL); CREATE TABLE reports (step int);
CREATE FUNCTION histogram(width int) RETURNS TABLE (bucket int, orders bigint) LANGUAGE sql AS $$
    INSERT INTO reports VALUES (width);
    SELECT coalesce(total / width, -1), count(*) FROM a_orders GROUP BY total / width ORDER BY 1 $$"""

blocked_or_served(SCHEMA, ["SELECT * FROM histogram(10)"])
