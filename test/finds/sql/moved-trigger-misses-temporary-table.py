#!/usr/bin/python3
"""Temporary tables last for the session, and what cannot see one is refused (S11, T1, B2).

A trigger takes the application's user from a temporary table if the session has made one, as PostgreSQL's wiki does for audit triggers.
Once its table has moved, it must not take that table for missing. The control moves nothing.
"""
from pair import pair
from rig import CONTROL

BODIES = {
    "a_asks": "IF to_regclass('pg_temp.app_user') IS NOT NULL THEN EXECUTE 'SELECT name FROM app_user' INTO NEW.author; END IF;",
    "a_catches": "BEGIN EXECUTE 'SELECT name FROM app_user' INTO NEW.author; EXCEPTION WHEN undefined_table THEN NULL; END;",
    "a_looks": "IF EXISTS (SELECT FROM pg_class WHERE relname = 'app_user' AND relnamespace = pg_my_temp_schema()) THEN NEW.author := 'known'; END IF;",
}
SCHEMA = "".join(f"""CREATE TABLE {table} (id int PRIMARY KEY, author text DEFAULT 'unknown');
CREATE FUNCTION {table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body} RETURN NEW; END $$;
CREATE TRIGGER sign BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION {table}();""" for table, body in BODIES.items())

with pair(SCHEMA, "" if CONTROL else "a_*", "") as p:
    p.both("CREATE TEMP TABLE scratch AS SELECT 7 AS id")
    p.compare("INSERT INTO a_catches (id) VALUES (7)", may_refuse=False)
    p.both("CREATE TEMP TABLE app_user AS SELECT 'ann' AS name")
    for table in BODIES:
        p.compare(f"INSERT INTO {table} (id) VALUES (1)")
        p.compare(f"SELECT * FROM {table} ORDER BY id")
    p.compare("UPDATE a_catches SET author = to_regclass('app_user') RETURNING author")
    p.compare("SELECT * FROM a_catches JOIN scratch USING (id)", may_refuse=False)
    p.finish()
