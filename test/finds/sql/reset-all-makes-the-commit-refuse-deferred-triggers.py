#!/usr/bin/python3
"""BEGIN; INSERT; RESET ALL; COMMIT gets 0A000 "a deferred trigger has fired a deferrable one", with no SET CONSTRAINTS and no procedure.

Promise: sql.md lists that refusal only after those two; T2. Caused by the fix e732c257; 04ecc954 commits.
Cause: RESET ALL clears cleave.headed, so fire_deferred_triggers takes the round for one with no head. CONTROL=1 resets one setting.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_orders (id int PRIMARY KEY, total int); CREATE TABLE a_lines (id int PRIMARY KEY, o int, q int); INSERT INTO a_orders VALUES (1, 0);
CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE a_orders SET total = total + NEW.q WHERE id = NEW.o; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER add_up AFTER INSERT ON a_lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_up();
CREATE FUNCTION vet() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT NEW.total < 100; PERFORM set_config('app.vetted', 'on', true); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER vet AFTER UPDATE ON a_orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION vet();
"""
with pair(SCHEMA, s2="") as p:
    for sql in ("BEGIN", "INSERT INTO a_lines VALUES (1, 1, 5)", "RESET work_mem" if CONTROL else "RESET ALL"):
        p.both(sql)
    p.compare("COMMIT", may_refuse=False)
    p.finish()
