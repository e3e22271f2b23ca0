#!/usr/bin/python3
"""A backup with no warning does not restore if a function with a bare name is reached by an index of a materialized view, or a range type's subtype_diff: psql stops there, before the
foreign keys, policies and privileges. A materialized view stays empty if it reaches one by an aggregate or a policy, or uses crosstab or ts_stat. Everything is in public.
Breaks R11 and recovery.md ("indexes and materialized views ... A function of those with no search_path of its own runs under the database's").

borrowersSQL's roots are only the direct calls in tables' trees, domains' checks and views' rules, and leave out C and built-in functions.
CONTROL=1 names the schemas.
"""
import subprocess
import sys

sys.dont_write_bytecode = True
from backup_kit import restore
from rig import CONTROL, PG_BIN, cluster, connect, plain, verdict

VERSION = subprocess.check_output([f"{PG_BIN}/postgres", "--version"], text=True).split()[2]
P = "public." * (CONTROL or VERSION >= "17")  # which cannot itself make these with bare names
COMMON = f"""CREATE EXTENSION tablefunc; CREATE ROLE reports; CREATE TABLE t AS SELECT 'a'::text r, 'b'::text c, 1 n; GRANT SELECT ON t TO reports;
    CREATE FUNCTION helper(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
    CREATE FUNCTION f(int, int) RETURNS float8 LANGUAGE sql IMMUTABLE AS 'SELECT {P}helper($1 - $2)::float8';
    CREATE FUNCTION step(int, int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT {P}helper($2)'; CREATE AGGREGATE total(int) (sfunc = step, stype = int)"""
CASES = {
    "index of a view": "CREATE MATERIALIZED VIEW m AS TABLE t; CREATE INDEX ON m (f(n, 0))",
    "range type": "CREATE TYPE r AS RANGE (subtype = int, subtype_diff = f); CREATE TABLE u AS SELECT r(i * 7 % 1000, i + 1000) FROM generate_series(1, 2000) i; CREATE INDEX ON u USING gist (r)",
    "aggregate": "CREATE MATERIALIZED VIEW m AS SELECT total(n) FROM t",
    "crosstab": f"CREATE MATERIALIZED VIEW m AS SELECT * FROM crosstab('SELECT * FROM {P}t') x (r text, b int)",
    "policy": "ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (f(n, 0) > 0); CREATE MATERIALIZED VIEW m AS TABLE t; ALTER MATERIALIZED VIEW m OWNER TO reports",
}

with cluster("shared", nodes=1, routers=1) as c, plain() as server:
    conn, failed = connect(c.routers()[0]), []
    conn.execute(COMMON)
    for i, (name, ddl) in enumerate(CASES.items()):
        conn.execute("DROP MATERIALIZED VIEW IF EXISTS m; DROP TABLE IF EXISTS u; " + ddl)
        print(c("backup", c.dir / "all.sql").stderr, end="")
        if (done := restore(server, f"restored{i}", c.dir / "all.sql")[1]).returncode:
            print(f"  {name}:", " ".join(done.stderr.partition("ERROR:")[2].split())[:140])
            failed.append(name)
    verdict(not failed, f"restores that failed: {failed}")
