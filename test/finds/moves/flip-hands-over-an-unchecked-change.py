#!/usr/bin/python3
"""A flip does not wait for the check of a large table with a key after DDL that rewrites nothing, because such DDL cannot make the copies differ.
Each kind is run here between writes that the relay has yet to see, and the group is flipped at once. The new owner must agree with one PostgreSQL."""
import sys

sys.dont_write_bytecode = True
from common import shown
from rig import answer, cluster, connect, plain, verdict

SETUP = """CREATE TYPE mood AS ENUM ('ok', 'sad'); CREATE DOMAIN word AS text; CREATE TYPE pair AS (x int, y text);
    CREATE TABLE t (k varchar(9) PRIMARY KEY, n int, a varchar(9), b varchar(9), price numeric(6, 2), at timestamp(2), net cidr, m mood, gone int,
        twice int GENERATED ALWAYS AS (2 * n) STORED, ballast text); CREATE INDEX ON t (a); CREATE INDEX ON t (at); CREATE INDEX ON t (net);
    INSERT INTO t (k, n, a, b, price, at, net, m, gone, ballast) SELECT i, i, 'a' || i, 'B' || i, i / 7.0, '2020-03-29'::date + i * interval '1.111 s',
        '10.0.0.0/8', 'sad', i, repeat('x', 1000) FROM generate_series(1, 9000) i;
    ALTER TABLE t ADD old varchar(5) DEFAULT 'fill'"""
MIGRATIONS = [
    ["ALTER TABLE t ADD f float8 DEFAULT 0.1::float8 + 0.2, ADD j jsonb DEFAULT '{\"x\": 1.10}', ADD day date DEFAULT '01/02/03', ADD e mood[] DEFAULT '{sad}'",
     "ALTER TABLE t ALTER f SET DEFAULT 2, ALTER old DROP DEFAULT", "ALTER TABLE t DROP gone, ADD gone int DEFAULT 7",
     "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b"],
    ["ALTER TABLE t ALTER a TYPE text, ALTER b TYPE word COLLATE \"C\", ALTER old TYPE varchar(50), ALTER price TYPE numeric(12, 2), ALTER net TYPE inet",
     "ALTER TABLE t ALTER at TYPE timestamp", "ALTER TABLE t ALTER at TYPE timestamptz", "ALTER TABLE t ALTER k TYPE varchar(20)"],
    ["ALTER TABLE t ALTER twice DROP EXPRESSION, ALTER ballast SET STORAGE EXTERNAL", "CREATE INDEX ON t (lower(b), n) WHERE n % 2 = 0",
     "ALTER TABLE t ADD CHECK (n > 0), ALTER n SET NOT NULL", "ALTER TYPE mood RENAME VALUE 'sad' TO 'low'", "ALTER TABLE t ADD p pair DEFAULT (1, '')"],
]
WRITES = """UPDATE t SET n = n + 1, a = b, b = a, gone = DEFAULT WHERE n % 97 = {0}; DELETE FROM t WHERE n % 997 = {0}; UPDATE t SET k = 'k' || k WHERE n % 991 = {0};
    INSERT INTO t (k, n, a, at) VALUES ('new{0}', 5000, 'a', '2021-01-01')"""
ROWS = "SELECT count(*), md5(string_agg(md5(t::text), '' ORDER BY k COLLATE \"C\")) FROM t"

with plain() as dsn, cluster("shared,s1", nodes=1, routers=1) as c:
    both, step, wrong = [connect(dsn), connect(c.routers()[0])], 0, []
    for db in both:
        db.execute(SETUP + "; SET DateStyle = 'ISO, DMY'")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    for migration, command in zip(MIGRATIONS, ("flip", "reverse", "flip")):
        statements = [WRITES.format(step := step + 1) + "; " + ddl for ddl in [*migration, "COMMIT"]]
        for db in both:
            for sql in "BEGIN", *statements:
                db.execute(sql)
        c(command, "g")
        if answer(both[0], ROWS) != answer(both[1], ROWS) or c("verify", "g", check=False).returncode:
            wrong.append(migration)
    verdict(not wrong, f"migrations after which the copies differ: {shown(wrong)}")
