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
SCHEMA += """CREATE TABLE a_makes (id int PRIMARY KEY);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE 'CREATE TEMP TABLE IF NOT EXISTS touched (id int)'; EXECUTE 'INSERT INTO touched VALUES ($1)' USING NEW.id; RETURN NEW;
END $$;
CREATE TRIGGER touch BEFORE INSERT ON a_makes FOR EACH ROW EXECUTE FUNCTION touch()"""

with pair(SCHEMA, "" if CONTROL else "a_*", "") as p:
    p.both("CREATE TEMP TABLE scratch AS SELECT 7 AS id")
    p.compare("INSERT INTO a_catches (id) VALUES (7)", may_refuse=False)
    p.both("CREATE TEMP TABLE app_user AS SELECT 'ann' AS name")
    for table in BODIES:
        p.compare(f"INSERT INTO {table} (id) VALUES (1)")
        p.compare(f"SELECT * FROM {table} ORDER BY id")
    p.compare("UPDATE a_catches SET author = to_regclass('app_user') RETURNING author")
    p.compare("SELECT * FROM a_catches JOIN scratch USING (id)", may_refuse=False)
    for before in "SELECT", "CREATE TEMP TABLE touched (id int)":  # nor may the session miss one that a trigger has made
        p.both("DISCARD ALL")
        p.both(before)
        for sql in "INSERT INTO a_makes SELECT count(*) FROM a_makes", "INSERT INTO a_makes SELECT count(*) FROM a_makes", "TABLE a_makes":
            p.compare(sql, may_refuse=False)
        p.compare("TABLE touched")
        p.compare("SELECT to_regclass('pg_temp.touched')::text")
    p.both("DISCARD TEMP")
    p.both("CREATE TEMP TABLE touched (id int)")
    p.compare("TABLE touched", may_refuse=False)
    p.finish()
