#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A login trigger judges each client, although the router has a connection of its role, and what it sets holds in every store.

CONTROL=1 leaves the trigger out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, plain, verdict

QUESTION = "SELECT current_setting('app.site', true), current_setting('work_mem') FROM notes"

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    sides = [c.routers()[0], reference]
    everywhere(sides, f"""
        CREATE ROLE bob LOGIN PASSWORD '{PASSWORD}';
        CREATE TABLE notes AS SELECT 1 AS id; CREATE TABLE barred (name text); GRANT SELECT ON notes, barred TO bob;
        CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS $$
        BEGIN
            IF session_user = 'bob' THEN
                IF EXISTS (SELECT FROM public.barred WHERE name = session_user) THEN RAISE 'barred'; END IF;
                PERFORM set_config('app.site', 'north', false), set_config('work_mem', '9MB', false);
            END IF;
        END $$""")
    c.split("g", "notes", "s1")
    if not CONTROL:
        unused = c.routers()[1]  # it has no spare connection to s1, and can open none until this commits
        everywhere([unused, reference], "CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()")
    before = [outcome(dsn, "bob", QUESTION) for dsn in sides]
    everywhere(sides, "INSERT INTO barred VALUES ('bob')")
    got, expected = zip(before, [outcome(dsn, "bob", QUESTION) for dsn in sides])
    verdict(got == expected, f"expected {expected}, got {got}")
