#!/usr/bin/python3
"""current_query() gives the text of a FETCH or a COMMIT in the code that those run, and not an earlier statement's.

CONTROL=1 sends a plain INSERT.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE t (n int); CREATE TABLE later (n int); CREATE TABLE audit (id serial, q text);
CREATE FUNCTION seen() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit (q) VALUES (current_query()); RETURN 1; END';
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM seen(); RETURN NULL; END';
CREATE TRIGGER audit AFTER INSERT ON t EXECUTE FUNCTION audit();
CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON later INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()"""
INSERT = "INSERT INTO t VALUES (1)"

with pair(SCHEMA, "", "") as p:
    for statements in [[INSERT]] if CONTROL else [["DECLARE c CURSOR FOR SELECT seen()", INSERT, "FETCH c"], ["INSERT INTO later VALUES (1)", INSERT]]:
        for sql in "DELETE FROM audit", "BEGIN", *statements, "COMMIT":
            p.both(sql)
        p.compare(f"SELECT q FROM audit ORDER BY id -- after {statements[-1]}")
    p.finish()
