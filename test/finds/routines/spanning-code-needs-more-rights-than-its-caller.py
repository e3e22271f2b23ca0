#!/usr/bin/python3
# Expected to fail.
"""A trigger that spans stores needs rights that PostgreSQL never asks of its caller: USAGE on the schema of each type that it passes, and on language
plpgsql. Without them a write gets 42501. If the trigger has a handler, that catches the error, and the write commits without its audit row.
`check` passes both. CONTROL=1 grants the two rights.

Breaks W3, W2 and T2. Cause: the copy is a DO block (script in internal/cross/routine/script.go), and it and its calls (run.query) name the types
of NEW and of each variable, all as the client.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE SCHEMA kinds; CREATE TYPE kinds.state AS ENUM ('open', 'paid');
CREATE TABLE a_orders (id int PRIMARY KEY, state kinds.state); CREATE TABLE log (entry text);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO log VALUES (NEW.id || ' is ' || NEW.state);
    RETURN NULL;
EXCEPTION WHEN OTHERS THEN
    RETURN NULL;
END $$;
CREATE TRIGGER audit AFTER INSERT ON a_orders FOR EACH ROW EXECUTE FUNCTION audit();
CREATE ROLE clerk; GRANT ALL ON a_orders, log TO clerk
"""

with pair(SCHEMA + ("; GRANT USAGE ON SCHEMA kinds TO clerk" if CONTROL else ""), s2="") as p:
    p.both("SET ROLE clerk")
    p.compare("INSERT INTO a_orders VALUES (1, 'open')")
    p.compare("SELECT * FROM log", may_refuse=False)
    p.both("RESET ROLE; GRANT USAGE ON SCHEMA kinds TO clerk")
    if not CONTROL:
        p.both("REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC")
    p.both("SET ROLE clerk")
    p.compare("INSERT INTO a_orders VALUES (2, 'open')")
    p.finish()
