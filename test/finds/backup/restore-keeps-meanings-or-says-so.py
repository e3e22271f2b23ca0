#!/usr/bin/python3
"""Under the database's own formats, a backup restores the same definitions, values and large objects, and leaves no function a search_path.
Where pg_dump's text cannot keep a definition's operators, or a function's name could mean two things, it says so."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from backup_kit import restore
from rig import answer, cluster, connect, plain, verdict

SCHEMA = """CREATE EXTENSION citext; CREATE ROLE clerk; CREATE SCHEMA tenant;
    CREATE FUNCTION tax() RETURNS int IMMUTABLE RETURN 7;
    CREATE FUNCTION taxed(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + tax(); END';
    CREATE TABLE t (id int PRIMARY KEY, mail citext, day date DEFAULT '03/02/2027', span interval DEFAULT interval '-1 day' + interval '2 hours',
        share float8 DEFAULT '0.30000000000000004', gross int GENERATED ALWAYS AS (taxed(id)) STORED);
    CREATE INDEX ON t (id) WHERE day > '04/03/2027' AND span < '-1 2:00'; INSERT INTO t (id) VALUES (1);
    CREATE VIEW alike AS SELECT a.id FROM t a JOIN t b USING (mail);
    CREATE MATERIALIZED VIEW grouped AS SELECT id, day FROM t GROUP BY id;
    CREATE FUNCTION listed() RETURNS SETOF grouped LANGUAGE sql AS 'TABLE grouped'"""
READ = """SELECT t::text, (SELECT listed()::text), (SELECT array_agg(indexdef ORDER BY indexdef) FROM pg_indexes WHERE tablename = 't'),
    (SELECT array_agg(pg_get_expr(adbin, adrelid) ORDER BY adnum) FROM pg_attrdef WHERE adrelid = 't'::regclass),
    (SELECT proconfig FROM pg_proc WHERE proname = 'taxed'), share = '0.30000000000000004',
    (SELECT concat(lo_get(oid), lomacl, obj_description(oid, 'pg_largeobject')) FROM pg_largeobject_metadata) FROM t"""
MIXED = """SET search_path = pg_catalog;
    CREATE VIEW public.mixed AS SELECT a.id FROM public.t a JOIN public.t b USING (mail) WHERE a.mail OPERATOR(public.=) 'x'"""


def round_trip(name):
    backup = c("backup", c.dir / "backup.sql")
    return backup.stderr, *restore(server, name, c.dir / "backup.sql")


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as server:
    router = c.routers()[0]
    for setting in "DateStyle = 'SQL, DMY'", "IntervalStyle = sql_standard", "extra_float_digits = -3":
        connect(router).execute(f"ALTER DATABASE app SET {setting}")
    connect(router).execute(SCHEMA)
    c.split("g", "t", "s1")
    owner = connect(c.primary("s1")["dsn"])
    owner.execute("SELECT lo_from_bytea(77, 'a document'); GRANT SELECT ON LARGE OBJECT 77 TO clerk; COMMENT ON LARGE OBJECT 77 IS 'signed'")
    warnings, dsn, done = round_trip("same")
    got, expected = [warnings, done.stderr, answer(connect(dsn), READ)], ["", "", answer(owner, READ)]

    connect(router).execute(MIXED)
    _, _, done = round_trip("mixed")
    got, expected = got + [done.returncode, "public.mixed" in done.stderr], expected + [3, True]

    connect(router).execute("DROP VIEW mixed; CREATE FUNCTION tenant.tax() RETURNS int IMMUTABLE RETURN 20")
    warnings, _, done = round_trip("ambiguous")
    got, expected = got + ["taxed" in warnings, done.returncode], expected + [True, 3]
    verdict(got == expected, f"expected {expected}, got {got}")
