#!/usr/bin/python3
"""A function estimates a table's rows by EXECUTE 'SELECT reltuples FROM pg_class ...', and another asks pg_matviews in that way whether a view is filled.
For a moved table they answer from the first store's placeholder, with no error: -1 for 1,000 rows, and "not filled". The same query without EXECUTE is refused.

Breaks the rule of one PostgreSQL's answer, and docs/sql.md, which lists "Tables' sizes and statistics in a function" as refused.
CONTROL=1 leaves the table in the first store."""
from pair import REFUSED, pair
from rig import CONTROL, answer

T = "events" if CONTROL else "a_events"
with pair(f"""CREATE TABLE a_other (id int PRIMARY KEY); CREATE TABLE {T} (id int PRIMARY KEY); CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM {T} WITH NO DATA;
    CREATE FUNCTION estimate(t text) RETURNS real LANGUAGE plpgsql AS $$ DECLARE n real;
        BEGIN EXECUTE format('SELECT reltuples FROM pg_class WHERE oid = %L::regclass', t) INTO n; RETURN n; END $$;
    CREATE FUNCTION filled(v text) RETURNS bool LANGUAGE plpgsql AS $$ DECLARE b bool;
        BEGIN EXECUTE format('SELECT ispopulated FROM pg_matviews WHERE matviewname = %L', v) INTO b; RETURN b; END $$""", s2="") as p:
    for sql in f"CREATE STATISTICS evens ON (id % 2) FROM {T}", f"INSERT INTO {T} SELECT generate_series(1, 1000)", f"ANALYZE {T}", "REFRESH MATERIALIZED VIEW totals":
        p.both(sql)
    p.compare(f"SELECT estimate('{T}')")
    p.compare("SELECT filled('totals')")
    p.both("""CREATE TABLE questions (query text); INSERT INTO questions VALUES ('');
        CREATE FUNCTION ask(query text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE result text; BEGIN EXECUTE query INTO result; RETURN result; END $$;
        CREATE VIEW column_facts AS SELECT tablename, n_distinct FROM pg_stats; CREATE VIEW secured AS SELECT row_security_active('questions'::regclass);
        CREATE VIEW own_sizes AS SELECT pg_tablespace_size('pg_default') AS bytes""")
    p.compare(f"SELECT ask($$SELECT relpages FROM pg_class WHERE relname = '{T}'$$)")
    p.compare(f"SELECT ask($$SELECT count(*) FROM pg_stats WHERE tablename = '{T}'$$)")
    for query, may_refuse in ((f"SELECT pg_relation_size('{T}')", True), (f"SELECT pg_total_relation_size('{T}') > 30000", True), (f"SELECT pg_table_size('{T}_pkey')", True),
                              (f"SELECT last_analyze IS NULL FROM pg_stat_user_tables WHERE relname = '{T}'", True),
                              (f"SELECT count(*) FROM pg_stats WHERE tablename = '{T}'", True), (f"SELECT count(*) FROM column_facts WHERE tablename = '{T}'", True),
                              ("SELECT count(*) FROM pg_stats_ext", True), ("SELECT count(*) FROM pg_stats_ext_exprs WHERE n_distinct <> 0", True),
                              (f"SELECT row_security_active('{T}'::regclass)", False), ("TABLE secured", False),
                              ("SELECT pg_relation_size('questions')", False), (f"SELECT relkind FROM pg_class WHERE relname = '{T}'", False)):
        p.both(f"UPDATE questions SET query = $${query}$$")
        p.compare("SELECT ask(query) FROM questions", may_refuse)
    p.both("ALTER TABLE a_other ADD query text; INSERT INTO a_other VALUES (1, 'TABLE secured')")
    p.compare("SELECT ask(query) FROM a_other", may_refuse=False)
    before = answer(p.ours, "SELECT pg_tablespace_size('pg_default')")[0][0]
    p.ours.execute(f"INSERT INTO {T} SELECT generate_series(1001, 200000)")
    for sql in "SELECT pg_tablespace_size('pg_default')", "SELECT pg_tablespace_size(oid) FROM pg_tablespace WHERE spcname = 'pg_default'", "TABLE own_sizes":
        if (got := answer(p.ours, sql)) != REFUSED or sql.startswith("SELECT"):
            p.judge(sql, True, got != REFUSED and got[0][0] - before > 8e6)
    p.finish()
