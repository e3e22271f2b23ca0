#!/usr/bin/python3
"""A write of several rows has a BEFORE trigger that uses another store, and no AFTER trigger. A key between stores refuses it. The client must get 23503."""
from pair import pair

SCHEMA = """CREATE TABLE b_log (id int); CREATE TABLE b_owners (id int PRIMARY KEY); INSERT INTO b_owners VALUES (1);
CREATE TABLE a_t (id int PRIMARY KEY, owner int REFERENCES b_owners); INSERT INTO a_t VALUES (1, 1), (2, 1);
CREATE TABLE b_children (t int REFERENCES a_t); INSERT INTO b_children VALUES (1)"""
TRIGGER = """CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO b_log VALUES (1); IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
CREATE TRIGGER note BEFORE INSERT OR UPDATE OR DELETE ON a_t FOR EACH ROW EXECUTE FUNCTION note()"""

with pair(SCHEMA) as p:
    p.both(TRIGGER)
    for sql in "DELETE FROM a_t", "UPDATE a_t SET id = id + 10", "UPDATE a_t SET owner = id", "INSERT INTO a_t VALUES (3, 1), (4, 9)", "TABLE b_log":
        p.ours, p.theirs = p.connect()
        p.compare(sql, may_refuse=False)
    p.finish()
