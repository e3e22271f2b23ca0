#!/usr/bin/python3
"""A function that spans stores has a parameter `DEFAULT current_user`, and changes the case of a text. `cleave check` passes, and after the
flip every call that leaves the default gets 0A000. CONTROL=1 moves nothing.

Promise: code that spans stores gives one PostgreSQL's answers, or a refusal that `cleave check` names before the move.
Cause: Survey.Function (cross/routine/survey.go) passes NULL for every parameter, and so never sees a default's collation.
"""
import sys

sys.dont_write_bytecode = True
from foreseen import blocked_or_served

SCHEMA = """
CREATE TABLE a_orders (id int PRIMARY KEY, state text); INSERT INTO a_orders VALUES (1, 'open'); CREATE TABLE log (entry text);
CREATE FUNCTION close_order(wanted int, who text DEFAULT current_user) RETURNS void LANGUAGE plpgsql AS $$
BEGIN UPDATE a_orders SET state = 'closed' WHERE id = wanted; INSERT INTO log VALUES (lower(who)); END $$"""

blocked_or_served(SCHEMA, ["SELECT close_order(1)", "SELECT * FROM log"])
