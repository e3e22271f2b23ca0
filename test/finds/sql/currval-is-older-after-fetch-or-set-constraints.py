#!/usr/bin/python3
"""currval and lastval give the session's newest value or an error, never an older one (S15). This needs no split.

A draw may come of a FETCH from a function's cursor, a cursor WITH HOLD, or a trigger that SET CONSTRAINTS fires. The control draws in plain statements.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE entries (id serial); CREATE TABLE orders (id int); CREATE TABLE notes (what text, entry bigint);
CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO entries DEFAULT VALUES; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER book AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book();
CREATE FUNCTION numbers() RETURNS refcursor LANGUAGE plpgsql
AS $$ DECLARE c refcursor := 'numbers'; BEGIN OPEN c FOR SELECT nextval('entries_id_seq') FROM generate_series(1, 3); RETURN c; END $$;
CREATE FUNCTION take(c refcursor, OUT n bigint) LANGUAGE plpgsql AS 'BEGIN FETCH c INTO n; END'"""
DRAW = "SELECT nextval('entries_id_seq')"
CASES = {
    "constraints": ["BEGIN", "INSERT INTO orders VALUES (1)", "SELECT lastval()", "SET CONSTRAINTS ALL IMMEDIATE"],
    "refcursor": ["BEGIN", "SELECT numbers()", "FETCH numbers"],
    "in a function": ["BEGIN", "SELECT numbers()", "SELECT take('numbers')"],
    "held": [f"DECLARE held CURSOR WITH HOLD FOR {DRAW} FROM generate_series(1, 3)", "BEGIN"],
}

with pair(SCHEMA, "", "") as p:
    for what, statements in CASES.items():
        for sql in [DRAW, "SELECT lastval()", *(["BEGIN", DRAW] if CONTROL else statements)]:
            p.both(sql)
        p.compare(f"INSERT INTO notes VALUES ('{what}', currval('entries_id_seq')) RETURNING *")
        p.both("COMMIT")
    p.finish()
