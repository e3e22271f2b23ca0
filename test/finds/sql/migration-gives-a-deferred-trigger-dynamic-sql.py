#!/usr/bin/python3
# Expected to fail.
"""A migration gives a pending deferred trigger dynamic SQL. The router cannot tell what that has left, and ends the session after its commit."""
from pair import pair

CHECK = "CREATE OR REPLACE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {} RETURN NULL; END$$;"
TABLE = "CREATE TABLE @ (id int); CREATE CONSTRAINT TRIGGER late AFTER INSERT ON @ INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late();"

with pair(CHECK.format("") + TABLE.replace("@", "a_t"), s2="") as p:
    p.both("BEGIN; INSERT INTO a_t VALUES (1)")
    for other in p.connect():
        other.execute(CHECK.format("EXECUTE 'SET work_mem = ' || 9000;"))
    for sql in "TABLE a_t", "COMMIT", "SHOW work_mem":  # a new lock makes the backend hear of the function
        p.compare(sql, may_refuse=False)
    p.finish()
