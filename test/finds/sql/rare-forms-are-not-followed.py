#!/usr/bin/python3
"""A function that the first store's dynamic SQL calls has the time of a transaction that has read it elsewhere. A function on pages
finds a moved index by a computed name. A moved function may use localtime as a label without AS, and keywords and EXECUTE in any of their places."""
from pair import pair

SCHEMA = """CREATE TABLE a_t (id int, at timestamptz DEFAULT now()) WITH (autovacuum_enabled = off);
CREATE INDEX ranges ON a_t USING brin (id) WITH (pages_per_range = 1);
CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE sql AS 'SELECT now()';
CREATE FUNCTION dispatch(f text, OUT at timestamptz) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT %I()', f) INTO at; END $$;
CREATE FUNCTION labelled() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) localtime FROM a_t); END';
CREATE FUNCTION labels() RETURNS text LANGUAGE sql AS $$ SELECT to_jsonb(r)::text FROM (
    SELECT DISTINCT ON (id) localtime IS NULL localtime, id current_date, 'x' localtimestamp, CASE WHEN true THEN 1 END current_time FROM a_t WHERE id = 1) r $$;
CREATE FUNCTION last_word() RETURNS timestamptz LANGUAGE sql AS 'SELECT count(*) FROM a_t; SELECT CURRENT_TIMESTAMP';
CREATE FUNCTION executes(x text) RETURNS SETOF text LANGUAGE plpgsql AS $f$ DECLARE c refcursor; r record; q varchar := 'SELECT ''a'''; "into" int := 1; t text; BEGIN PERFORM FROM a_t;
    RETURN QUERY EXECUTE q; RETURN QUERY EXECUTE 'SELECT $1 || $2' USING x, (ARRAY['b'])[1];
    OPEN c NO SCROLL FOR EXECUTE format('SELECT %L', 'loop; into'); FETCH c INTO t; RETURN NEXT t; CLOSE c;
    <<l>> FOR r IN EXECUTE/*c*/'SELECT (current_timestamp = now())::text v'LOOP RETURN NEXT r.v; END LOOP;
    EXECUTE CASE WHEN x = 'z' THEN 'SELECT 1' ELSE 'SELECT 2' END INTO STRICT t; RETURN NEXT t;
    IF true THEN EXECUTE $q$SELECT 'current_date;'$q$ -- c
    INTO t; RETURN NEXT t; END IF;
    BEGIN EXECUTE NULL; EXCEPTION WHEN null_value_not_allowed THEN EXECUTE 'SELECT ' || "into" INTO t; RETURN NEXT t; END;
    EXECUTE 'SELECT 3 WHERE false' USING 1 INTO t; RETURN NEXT FOUND::text;
    EXECUTE string_agg('SELECT ' || g, ' UNION ' ORDER BY g) || ' ORDER BY 1' FROM generate_series(7,8) g INTO t; RETURN NEXT t;
    EXECUTE DISTINCT 'SELECT 9' FROM generate_series(7,8) INTO t; RETURN NEXT t;
    END $f$;
CREATE FUNCTION keywords() RETURNS text LANGUAGE plpgsql AS $$ DECLARE a timestamptz DEFAULT current_timestamp; b date = current_date; s text := ''; BEGIN PERFORM FROM a_t;
    CASE current_timestamp WHEN now() THEN s := 'y'; ELSE s := 'n'; END CASE; RAISE NOTICE '%', localtime;
    IF NOT current_timestamp <> now() AND a BETWEEN current_timestamp AND current_timestamp AND now() IS NOT DISTINCT FROM current_timestamp AND now() OPERATOR(pg_catalog.=) current_timestamp THEN s := s || 'y'; END IF;
    s := s || (extract(epoch FROM current_timestamp) = extract(epoch FROM now()))::text || (SELECT (t = now())::text FROM current_timestamp t) || (SELECT (max(ALL current_timestamp) = now())::text) || (now() = ANY(ARRAY[current_timestamp]))::text;
    RETURN s; END $$"""

with pair(SCHEMA, s2="") as p:
    same = []
    for conn in p.theirs, p.ours:
        for dispatches in [False] * 40 + [True]:  # a router takes the first store's time for a new kind of transaction
            with conn.transaction():
                written = conn.execute("INSERT INTO a_t VALUES (0) RETURNING at").fetchall()
                if dispatches:
                    same.append(written == conn.execute("SELECT dispatch('stamp')").fetchall())
    p.judge("one time", *same)
    p.both("INSERT INTO a_t SELECT generate_series(1, 2000)")
    p.compare("SELECT brin_summarize_new_values(oid) > 0 FROM pg_class WHERE relname = 'ranges'")
    p.compare("SELECT labelled()")
    p.compare("SELECT labels()", may_refuse=False)
    p.both("BEGIN; SELECT now()")
    for sql in "SELECT last_word() = now()", "SELECT executes('z')", "SELECT keywords()":
        p.compare(sql, may_refuse=False)
    p.finish()
