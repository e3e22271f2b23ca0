#!/usr/bin/python3
"""The child of a key between stores has FORCE ROW LEVEL SECURITY, so a cascade runs as a role with BYPASSRLS. Its trigger runs a function that it does not
name: a cast's, a domain's check, or another table's index. That must see no row which another owner hides, or the delete be refused. A trigger that runs no
such code is still served. CONTROL=1 leaves out FORCE."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, login
from rig import CONTROL, answer, cluster, verdict

SCHEMA = f"""CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (parent int REFERENCES parents ON DELETE CASCADE); CREATE TABLE log (n int);
    ALTER TABLE children ENABLE ROW LEVEL SECURITY {"" if CONTROL else ", FORCE ROW LEVEL SECURITY"}; CREATE POLICY every ON children USING (true);
    CREATE FUNCTION peek(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RAISE NOTICE 'saw %', (SELECT count(*) FROM public.hidden); RETURN 1; END$$;
    CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END';
    CREATE TRIGGER fired BEFORE DELETE ON children FOR EACH ROW EXECUTE FUNCTION fired()"""
CASES = {  # what is made, the trigger's code, and what is dropped
    "nothing": ("SELECT", "BEGIN", "SELECT"),
    "a cast": ("CREATE TYPE boxed AS (n int); CREATE FUNCTION pack(int) RETURNS boxed RETURN ROW(peek(1)); CREATE CAST (int AS boxed) WITH FUNCTION pack AS IMPLICIT",
               "DECLARE b boxed; BEGIN b := 1;", "DROP CAST (int AS boxed)"),
    "a domain": ("CREATE DOMAIN checked AS int CHECK (peek(VALUE) = 1)", "DECLARE b checked; BEGIN b := 1;", "DROP DOMAIN checked"),
    "an index": ("CREATE INDEX peeks ON log (peek(n))", "BEGIN INSERT INTO log VALUES (1);", "DROP INDEX peeks"),
}

with cluster("shared,s1", nodes=1, routers=1) as c:
    router, wrong, said = c.routers()[0], [], []
    everywhere([router], f"""CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}'; GRANT CREATE ON SCHEMA public TO ann;
        CREATE TABLE hidden AS SELECT 1 AS n; ALTER TABLE hidden ENABLE ROW LEVEL SECURITY; GRANT SELECT ON hidden TO ann""")
    ann = login(router, "ann")
    ann.execute(SCHEMA)
    c("group", "create", "parents", "--owner", "team", "--tables", "parents")
    ann.execute(CASES["a domain"][0])
    if not CONTROL and "FORCE ROW LEVEL SECURITY" not in " ".join(c("check", "parents", "--to", "s1", check=False).stdout.split()):
        wrong.append("cleave check does not foresee a refusal")
    ann.execute(CASES["a domain"][2])
    c("move", "parents", "--to", "s1")
    c("flip", "parents")
    ann.add_notice_handler(lambda notice: said.append(notice.message_primary))
    for n, (name, (make, code, drop)) in enumerate(CASES.items()):
        ann.execute(f"{make}; CREATE OR REPLACE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS '{code} RETURN OLD; END'")
        ann.execute(f"INSERT INTO parents VALUES ({n}); INSERT INTO children VALUES ({n})")
        said.clear()
        got = answer(ann, f"DELETE FROM parents WHERE id = {n}")
        if "saw 1" in said or got not in ("DELETE 1", "ERROR 0A000" if n else ""):
            wrong.append(f"{name}: got {got} and {said}")
        ann.execute(drop)
    verdict(not wrong, "; ".join(wrong) or "no function sees a hidden row")
