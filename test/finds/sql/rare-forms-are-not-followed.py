#!/usr/bin/python3
"""A function that the first store's dynamic SQL calls has the time of a transaction that has read it elsewhere. A function on pages
finds a moved index by a computed name. A moved function may use localtime as a label without AS."""
from pair import pair

SCHEMA = """CREATE TABLE a_t (id int, at timestamptz DEFAULT now()) WITH (autovacuum_enabled = off);
CREATE INDEX ranges ON a_t USING brin (id) WITH (pages_per_range = 1);
CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE sql AS 'SELECT now()';
CREATE FUNCTION dispatch(f text, OUT at timestamptz) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT %I()', f) INTO at; END $$;
CREATE FUNCTION labelled() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) localtime FROM a_t); END';
CREATE FUNCTION labels() RETURNS text LANGUAGE sql AS $$ SELECT to_jsonb(r)::text FROM (
    SELECT DISTINCT ON (id) localtime IS NULL localtime, id current_date, 'x' localtimestamp, CASE WHEN true THEN 1 END current_time FROM a_t WHERE id = 1) r $$;
CREATE FUNCTION last_word() RETURNS timestamptz LANGUAGE sql AS 'SELECT count(*) FROM a_t; SELECT CURRENT_TIMESTAMP'"""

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
    p.compare("SELECT last_word() = now()", may_refuse=False)
    p.finish()
