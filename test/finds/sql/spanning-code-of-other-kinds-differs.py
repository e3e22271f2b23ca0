#!/usr/bin/python3
"""Corners of BEFORE triggers, functions in SQL, sets and SET clauses that use two stores. CONTROL=1 moves nothing."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TYPE two AS (a int, b text); CREATE TYPE one AS (a int); CREATE TYPE short AS (name varchar(5));
CREATE TABLE log (n serial, entry text);
CREATE TABLE rates (id int PRIMARY KEY, rate float8); INSERT INTO rates VALUES (1, 0.1), (2, 1e-300);
CREATE TABLE a_t (id serial PRIMARY KEY, v float8, name varchar(5), tags text[], doc json, bin bytea, at timestamptz DEFAULT CURRENT_TIMESTAMP, span interval);
CREATE TABLE a_kids (id int REFERENCES a_t ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE kids (id int REFERENCES a_t ON DELETE CASCADE ON UPDATE CASCADE);
CREATE FUNCTION rate() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF TG_OP = 'DELETE' THEN INSERT INTO log (entry) VALUES (OLD.name); RETURN OLD; END IF;
    NEW.v := coalesce(NEW.v, 1) + (SELECT rate FROM rates WHERE id = 1);
    IF NEW.name = 'old' THEN RETURN OLD; ELSIF NEW.name = 'long' THEN NEW.name := 'too long'; ELSIF NEW.name = 'key' THEN NEW.id := NEW.id + 100; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER rate BEFORE INSERT OR UPDATE OR DELETE ON a_t FOR EACH ROW EXECUTE FUNCTION rate();
"""
ROWS = "SELECT id, v, name, tags, doc::text, bin, span::text, at = date_trunc('year', at) FROM a_t ORDER BY id"

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    for sql in (
        """INSERT INTO a_t (name, tags, doc, bin, span) VALUES ('é"\\', '{"a,b",NULL,""}', '{"a":  1, "a": 2}', '\\x005c', '-1 day +1 hour'), ('now', '[2:2]={x}', 'null', '', NULL)""",
        "INSERT INTO a_t DEFAULT VALUES RETURNING id, at = now()", "INSERT INTO a_t (name) VALUES ('old')", "INSERT INTO a_t (name) VALUES ('long')",
        "INSERT INTO a_t AS x (name, at) VALUES ('n', 'now') RETURNING x.id, x.at = now()",
        "INSERT INTO a_kids VALUES (1), (2)", "INSERT INTO kids VALUES (1), (2)",
        "UPDATE a_t SET name = 'old', v = 7 WHERE id = 1 RETURNING name, v", "UPDATE a_t SET name = 'key' WHERE id = 2 RETURNING id",
        "UPDATE a_t SET at = '2020-01-01 00:00+00', v = (SELECT max(v) FROM a_t)", "UPDATE a_t SET v = 0 WHERE id IN (SELECT id FROM a_kids)",
        ROWS, "SELECT * FROM a_kids UNION ALL SELECT * FROM kids ORDER BY 1",
        "DELETE FROM a_t WHERE id IN (1, 102) RETURNING id", "SELECT * FROM a_kids UNION ALL SELECT * FROM kids", "SELECT entry FROM log ORDER BY n", ROWS,
    ):
        p.compare(sql, may_refuse=False)
    touch = "INSERT INTO log (entry) VALUES ('x');"
    for result, language, body in (
        ("two", "sql", "SELECT id, name FROM a_t ORDER BY id"),
        ("two", "sql", "SELECT ROW(id, name)::two FROM a_t ORDER BY id"),
        ("two", "sql", "SELECT NULL::two FROM a_t"),
        ("SETOF two", "sql", "SELECT NULL::two FROM a_t"),
        ("one", "sql", "SELECT id FROM a_t ORDER BY id"),
        ("a_t", "sql", "SELECT * FROM a_t WHERE false"),
        ("int", "sql", "SELECT v + 0.4 FROM a_t ORDER BY id"),
        ("int", "sql", "SELECT 4.5 FROM a_t"),
        ("text", "sql", "SELECT id > 0 FROM a_t"),
        ("text", "sql", "SELECT 'ab'::char(4) FROM a_t"),
        ("void", "sql", "SELECT id FROM a_t"),
        ("int", "sql", "SELECT 1 / (4 - g) FROM a_t, generate_series(1, 4) g"),
        ("SETOF int[]", "sql", "SELECT ARRAY[id, NULL] FROM a_t ORDER BY id"),
        ("TABLE (x int)", "sql", "SELECT id FROM a_t ORDER BY id"),
        ("TABLE (id int, name text)", "sql", "SELECT id, name FROM a_t ORDER BY id -- ;"),
        ("TABLE (t two)", "plpgsql", "RETURN QUERY SELECT id, 'x'::text FROM a_t ORDER BY id; t.a := 1; RETURN NEXT;"),
        ("SETOF one", "plpgsql", "RETURN QUERY SELECT id FROM a_t ORDER BY id; RETURN QUERY SELECT NULL::int; RETURN NEXT NULL;"),
        ("SETOF text", "plpgsql", "RETURN QUERY SELECT name::text FROM a_t ORDER BY id; RETURN NEXT 'NULL'; RETURN NEXT 5;"),
        ("SETOF int", "plpgsql", "FOR i IN 1 .. 40 LOOP RETURN NEXT (SELECT count(*) + i FROM a_t); END LOOP; RAISE NOTICE 'x';"),
        ("two", "plpgsql", "PERFORM FROM a_t; RETURN ROW(1, 'x'::text);"),
        ("two", "plpgsql", "PERFORM FROM a_t; RETURN ROW(1.5, 'x'::text);"),
        ("two", "plpgsql", "PERFORM FROM a_t; RETURN ROW(1);"),
        ("two", "plpgsql", "PERFORM FROM a_t; RETURN NULL;"),
        ("two", "plpgsql", "DECLARE r record; BEGIN SELECT id, name INTO r FROM a_t; RETURN r; EXCEPTION WHEN OTHERS THEN RETURN NULL; END;"),
        ("short", "plpgsql", "DECLARE r record; BEGIN SELECT name INTO r FROM a_t WHERE id = 6; RETURN r; END;"),
        ("SETOF char(3)", "plpgsql", "RETURN QUERY SELECT 'a'::char(4) FROM a_t;"),
    ):
        code = touch + body if language == "sql" else f"BEGIN {touch} {body} END"
        p.both(f"DROP FUNCTION IF EXISTS f; CREATE FUNCTION f() RETURNS {result} LANGUAGE {language} AS $$ {code} $$")
        print(result, body)
        p.compare("SELECT f()", may_refuse=False)
        p.compare("SELECT * FROM f() AS x", may_refuse=False)
    p.both(f"""DROP FUNCTION f; CREATE FUNCTION f() RETURNS short LANGUAGE plpgsql AS $$
        DECLARE r record; BEGIN {touch} SELECT name::varchar INTO r FROM a_t; RETURN r; END $$""")
    p.compare("SELECT f()")
    p.both("""CREATE FUNCTION zoned(t timestamptz) RETURNS text LANGUAGE plpgsql SET timezone = 'Asia/Tokyo' SET app.a = '' SET search_path = "$user", public AS $$
        BEGIN INSERT INTO log (entry) VALUES (t); PERFORM FROM a_t; RETURN concat_ws(' ', t, t::date, current_setting('search_path')); END $$""")
    p.compare("SELECT zoned('2020-01-01 20:00+00')", may_refuse=False)
    p.compare("SELECT current_setting('timezone') = 'Asia/Tokyo', current_setting('app.a', true), (SELECT entry FROM log ORDER BY n DESC LIMIT 1)", may_refuse=False)
    p.finish()
