#!/usr/bin/python3
"""cleave wraps regclass's input function, for the fast path's sake. A name must mean what it does on one PostgreSQL, and fail as it does there."""
import psycopg
from pair import pair

LONG = "s" * 63
with pair(f"""CREATE TABLE a_t (id serial); INSERT INTO a_t DEFAULT VALUES; CREATE ROLE ann; CREATE SCHEMA AUTHORIZATION ann CREATE TABLE t (); CREATE SCHEMA closed CREATE TABLE t ();
    CREATE TABLE t (); CREATE SCHEMA {LONG} CREATE TABLE {LONG} (); CREATE SCHEMA trap; CREATE DOMAIN trap.regclass AS int;
    GRANT USAGE ON SCHEMA trap TO PUBLIC;
    CREATE FUNCTION finds(names text[]) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE name text; BEGIN FOREACH name IN ARRAY names LOOP
        BEGIN RETURN NEXT regclassin(textout(name)); RETURN NEXT format('{{%s}}', name)::regclass[]; EXCEPTION WHEN undefined_table THEN RETURN NEXT SQLERRM; END;
        BEGIN RETURN NEXT format('{{%s}}', name)::regclass[]; EXCEPTION WHEN undefined_table THEN RETURN NEXT SQLERRM; END; END LOOP; END $$""", s2="") as p:
    def error(conn, sql):
        try:
            conn.execute(sql)
        except psycopg.Error as e:
            return e.sqlstate, e.diag.message_primary, e.diag.statement_position, e.diag.context

    for sql in "SELECT 1, 'absent'::regclass", "SELECT nextval('absent')", "SELECT 'a.b.c.d'::regclass", "SELECT '{t,absent}'::regclass[]":
        p.judge(sql, error(p.theirs, sql), error(p.ours, sql))
    p.compare(f"SELECT finds('{{absent,t,absent,{LONG}.{LONG}}}')", may_refuse=False)
    for setting in "ROLE ann", "search_path = trap, pg_catalog, public":
        p.both("SET " + setting)
        for name in "t", "closed.t", "-", "1259":
            p.compare(f"SELECT (pg_identify_object(1259, oid, 0)).identity FROM pg_class WHERE oid = '{name}'::pg_catalog.regclass", may_refuse=False)
    p.finish()
