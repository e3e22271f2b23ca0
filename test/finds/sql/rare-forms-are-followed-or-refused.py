#!/usr/bin/python3
"""An aggregate in dot notation, a function on an index's pages, and a setting that a temporary view or trigger or query_to_xml makes,
are right or refused (T1, S6)."""
from pair import pair

SCHEMA = """CREATE TABLE a_t (id int, count int) WITH (autovacuum_enabled = off); CREATE INDEX ranges ON a_t USING brin (id) WITH (pages_per_range = 1);
CREATE TABLE a_o AS SELECT generate_series(1, 200) AS id; CREATE TABLE here AS SELECT 1 AS id;
CREATE FUNCTION act_as(who text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.who', who, false) $$;
CREATE FUNCTION acts() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM act_as('trigger'); RETURN NEW; END $$;
CREATE FUNCTION passes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$"""
WHO = "SELECT current_setting('app.who', true) FROM a_o WHERE id = 1"

with pair(SCHEMA, s2="") as p:
    p.compare("SELECT o.count, (TABLE here) FROM a_o o LIMIT 1")
    p.both("INSERT INTO a_t SELECT i, i FROM generate_series(1, 2000) i")
    p.compare("SELECT t.count FROM a_t t JOIN here USING (id)", may_refuse=False)
    p.compare("SELECT brin_summarize_new_values('ranges') > 0", may_refuse=False)
    p.compare("SELECT query_to_xml('SELECT act_as(''xml'')', true, true, '') IS NULL", may_refuse=False)
    p.compare(WHO, may_refuse=False)
    p.both("CREATE TEMP TABLE scratch (n int)")
    p.both("CREATE TRIGGER passes BEFORE INSERT ON scratch FOR EACH ROW EXECUTE FUNCTION passes()")
    p.compare("CREATE TRIGGER acts BEFORE INSERT ON scratch FOR EACH ROW EXECUTE FUNCTION acts()")
    p.both("INSERT INTO scratch VALUES (1)")
    p.compare(WHO, may_refuse=False)
    p.both("CREATE TEMP VIEW me AS SELECT lower('x') AS who")
    p.compare("CREATE OR REPLACE TEMP VIEW me AS SELECT act_as('view') AS who")
    p.both("TABLE me")
    p.compare(WHO, may_refuse=False)
    p.finish()
