#!/usr/bin/python3
"""A text that is made of a name, such as current_user, has collation C. As an argument of code that spans stores, it loses that
on its way through a function in FROM. So upper() writes another value. CONTROL=1 moves nothing.

Promise: code that spans stores writes the same rows as one PostgreSQL, or is refused.
Cause: mayCollate (cross/routine/collation.go) does not follow a variable through FROM f(v).
"""
import sys

sys.dont_write_bytecode = True
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_notes (note text); INSERT INTO a_notes VALUES ('é'); CREATE TABLE log (entry text);
CREATE FUNCTION by_argument(who text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN PERFORM FROM a_notes; INSERT INTO log SELECT upper(x) FROM concat(who, 'é') x; END $$"""

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    p.compare("SELECT by_argument(current_user)")
    p.compare("SELECT entry FROM log", may_refuse=False)
    p.finish()
