#!/usr/bin/python3
"""Role shop owns a table with FORCE ROW LEVEL SECURITY. It is renamed to payroll, and a new role shop is made for another team, all through a router.
The new role's cascade between stores then runs its trigger with payroll's privileges too, and reads a table for which PostgreSQL gives 42501. Breaks A1 and A8.
Cause: cleave.key_actor in internal/store/schema/53_stand_ins.sql names its role after the owner's name, and grants it the new owner without revoking the old."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, plain, verdict
from roles import PASSWORD, everywhere, outcome

NEW = "shop2" if CONTROL else "shop"
with cluster(nodes=1, routers=1) as c, plain() as one:
    both = [one, c.routers()[0]]
    everywhere(both, """CREATE ROLE shop; CREATE TABLE staff (id int PRIMARY KEY); CREATE TABLE reviews (id int PRIMARY KEY, staff int REFERENCES staff);
        CREATE TABLE salaries (id int PRIMARY KEY, cents int); INSERT INTO salaries VALUES (1, 900000);
        ALTER TABLE salaries OWNER TO shop; ALTER TABLE reviews OWNER TO shop, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE TABLE carts (id int PRIMARY KEY); CREATE TABLE items (id int PRIMARY KEY, cart int REFERENCES carts ON DELETE SET NULL, seen int);
        INSERT INTO carts VALUES (1); INSERT INTO items VALUES (1, 1)""")
    c.split("moved", "reviews,salaries,items", "s1")
    everywhere(both, "ALTER ROLE shop RENAME TO payroll")
    everywhere(both, f"""CREATE ROLE {NEW} LOGIN PASSWORD '{PASSWORD}'; GRANT CREATE ON SCHEMA public TO {NEW};
        ALTER TABLE carts OWNER TO {NEW}; ALTER TABLE items OWNER TO {NEW}""")
    everywhere(both, """ALTER TABLE items ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY anyone ON items USING (true);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.seen := (SELECT cents FROM salaries); RETURN NEW; END $$;
        CREATE TRIGGER note BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION note()""", NEW)
    expected, got = ([outcome(dsn, NEW, sql) for sql in ("TABLE salaries", "DELETE FROM carts", "SELECT seen FROM items")] for dsn in both)
    verdict(got == expected, f"expected {expected}, got {got}")
