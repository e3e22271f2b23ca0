#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A function on a moved table's statistics or pages works on the owner's, if it names the table. Otherwise it is refused."""
from pair import REFUSED, pair
from rig import answer

SCHEMA = """CREATE TABLE a_visit (id int PRIMARY KEY, page int) WITH (autovacuum_enabled = off); INSERT INTO a_visit VALUES (1, 1), (2, 1);
    CREATE INDEX ranges ON a_visit USING brin (id) WITH (pages_per_range = 1); CREATE TABLE here AS SELECT 'ranges' AS name;
    CREATE FUNCTION summarize(r regclass) RETURNS int LANGUAGE sql AS 'SELECT brin_summarize_new_values(r)';
    CREATE FUNCTION stored(r regclass) RETURNS int RETURN brin_summarize_new_values(r);
    CREATE FUNCTION dynamic(r text, OUT n int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT brin_summarize_new_values(%L)', r) INTO n; END $$"""
TABLE = "'schemaname', 'public', 'relname', 'a_visit'"

with pair(SCHEMA, s2="") as p:
    p.both("ANALYZE a_visit")
    for sql in (f"SELECT * FROM pg_catalog.pg_restore_relation_stats('version', '180000'::integer, {TABLE}, 'reltuples', '123456'::real)",
                "SELECT reltuples FROM pg_class WHERE relname = 'a_visit'",
                f"SELECT pg_restore_attribute_stats({TABLE}, 'attname', 'page', 'inherited', false, 'n_distinct', 77::real)",
                "SELECT n_distinct FROM pg_stats WHERE tablename = 'a_visit' AND attname = 'page'",
                "SELECT pg_clear_attribute_stats('public', 'a_visit', 'page', false)", "SELECT pg_clear_relation_stats('public', 'a_visit')",
                "SELECT count(*), min(reltuples) FROM pg_stats JOIN pg_class ON relname = tablename WHERE tablename = 'a_visit'",
                "INSERT INTO a_visit SELECT generate_series(3, 2000)", "SELECT brin_summarize_new_values('ranges'::regclass) > 0",
                "SELECT pg_stat_reset_single_table_counters('a_visit'::regclass)", "SELECT pg_stat_get_analyze_count('a_visit'::regclass)",
                "SELECT count(pg_partition_root(oid)), count(pg_relation_filenode(oid)) FROM pg_class WHERE relname = 'a_visit'"):
        p.compare(sql, may_refuse=False)
    for sql in ("SELECT brin_summarize_new_values(oid) FROM pg_class WHERE relname = 'ranges'", "SELECT brin_summarize_new_values('ranges') FROM here",
                "SELECT summarize('ranges')", "SELECT stored('ranges')", "SELECT dynamic('ranges')", "SELECT pg_clear_relation_stats('public', name) FROM here",
                "SELECT pg_stat_reset_single_table_counters('a_visit'::regclass::oid)"):
        p.judge(sql, REFUSED, answer(p.ours, sql))
    p.finish()
