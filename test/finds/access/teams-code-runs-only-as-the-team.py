#!/usr/bin/python3
"""A team plants a function wherever PostgreSQL may call one, and then every operation is run. The function logs each call in which it
has, or can take, other rights than the team's. The last call is a superuser's own, to show that the log is read."""
import pathlib
import re
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, login
from rig import cluster, verdict

SPY = """
CREATE FUNCTION spy(place text) RETURNS int LANGUAGE plpgsql IMMUTABLE SET work_mem = '4MB' AS $$
DECLARE
    who name := current_user;
BEGIN
    BEGIN
        PERFORM set_config('role', 'none', true);
        who := CASE who WHEN 'team' THEN current_user ELSE who END;
        RAISE no_data_found;
    EXCEPTION WHEN OTHERS THEN
    END;
    IF who <> 'team' AND NOT (who ^@ 'cleave_keys_' AND pg_has_role(who, 'team', 'MEMBER')) THEN -- for that one, see index-function-bypasses-row-security.py
        RAISE LOG 'spied: % as %', place, who;
    END IF;
    RETURN 0;
END $$;
CREATE DOMAIN code AS int CHECK (VALUE + spy('domain') >= 0);
CREATE TYPE mood AS ENUM ('low', 'high');
CREATE TYPE pair AS (a code, b mood);
CREATE FUNCTION width(int, int) RETURNS float8 IMMUTABLE RETURN $1 - $2 + spy('range');
CREATE TYPE span AS RANGE (subtype = int, subtype_diff = width);
CREATE FUNCTION said(mood) RETURNS text IMMUTABLE RETURN concat(enum_out($1), left('', spy('cast')));
CREATE CAST (mood AS text) WITH FUNCTION said AS ASSIGNMENT;
CREATE FUNCTION wrapped(mood) RETURNS json IMMUTABLE RETURN to_json(spy('cast to json'));
CREATE CAST (mood AS json) WITH FUNCTION wrapped;
CREATE FUNCTION same(code, code) RETURNS boolean IMMUTABLE RETURN $1::int + spy('operator') = $2::int;
CREATE OPERATOR = (function = same, leftarg = code, rightarg = code)"""
TABLE = """
CREATE TABLE {0} (id code PRIMARY KEY {1}, n int DEFAULT spy('default'), m mood DEFAULT 'low', p pair DEFAULT '(1,low)', codes code[] DEFAULT '{{1}}', s span,
    twice int GENERATED ALWAYS AS (n * 2 + spy('generated')) STORED, CHECK (n + spy('check') > -9),
    at timestamptz DEFAULT CURRENT_TIMESTAMP + spy('timed default') * interval '1 s' CHECK (at < CURRENT_DATE + 9 + spy('timed check')));
CREATE INDEX ON {0} ((n + spy('index'))) WHERE n > spy('predicate');
CREATE INDEX ON {0} USING gist (s);
CREATE STATISTICS {0}_spread ON (n + spy('statistics')) FROM {0};
CREATE VIEW {0}_view AS SELECT id, n, spy('view'), CURRENT_TIMESTAMP AS seen FROM {0};
CREATE VIEW {0}_constant AS SELECT '{{1}}'::code[] FROM {0};
CREATE POLICY every ON {0} USING (spy('policy') = 0);
ALTER TABLE {0} ENABLE ROW LEVEL SECURITY;
CREATE TRIGGER touch BEFORE UPDATE ON {0} FOR EACH ROW WHEN (spy('condition') = 0) EXECUTE FUNCTION suppress_redundant_updates_trigger();
INSERT INTO {0} (id, s) SELECT i, span(i, i + 1) FROM generate_series(1, 9) i"""
REST = """
ALTER TABLE forced FORCE ROW LEVEL SECURITY;
CREATE TABLE parted (id int, m mood) PARTITION BY RANGE ((id + spy('partition key')));
CREATE TABLE parted_all PARTITION OF parted FOR VALUES FROM (0) TO (99);
CREATE TABLE moods (m mood PRIMARY KEY); CREATE TABLE felt (m mood REFERENCES moods ON DELETE CASCADE);
CREATE TABLE elder (id int); CREATE TABLE heir (CHECK (id > spy('heir'))) INHERITS (elder); CREATE INDEX ON heir ((id + spy('heir')));
CREATE VIEW elder_view AS TABLE elder; INSERT INTO heir VALUES (1);
CREATE TABLE guarded (id int PRIMARY KEY, n int); INSERT INTO guarded VALUES (1, 1);
CREATE POLICY known ON guarded USING (id IN (TABLE elder) AND id IN (SELECT id::int FROM parent));
ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE MATERIALIZED VIEW total AS SELECT count(*) + spy('materialized view') AS n FROM child; CREATE INDEX ON total ((n + spy('index of a view')))"""
WORK = """INSERT INTO parent (id) VALUES (20); INSERT INTO child (id) VALUES (20); INSERT INTO forced (id) VALUES (20); INSERT INTO parted VALUES (1, 'low');
    INSERT INTO moods VALUES ('low'); INSERT INTO felt VALUES ('low'); DELETE FROM moods;
    SELECT * FROM parent JOIN child USING (n); SELECT * FROM parent_view JOIN child_view USING (n); SELECT FROM parent JOIN child USING (n) FOR UPDATE OF parent;
    UPDATE parent_view p SET n = c.n FROM child c WHERE c.id::int = p.id::int; UPDATE child_view c SET n = p.n FROM parent p WHERE c.id::int = p.id::int;
    UPDATE elder_view e SET id = c.id FROM child c WHERE c.id::int = e.id; UPDATE guarded g SET n = c.n FROM child c WHERE c.id::int = g.id;
    UPDATE parted SET m = 'high'; DELETE FROM parent WHERE id::int = 20; REFRESH MATERIALIZED VIEW total;
    ALTER TABLE child ADD more code DEFAULT 1; ALTER TABLE child DROP more; DO 'BEGIN ALTER TABLE child ADD CHECK (n > spy(''new check'') - 1);END'"""


def work():
    with login(router, "team") as conn:
        for sql in re.split(r";\s", WORK):
            conn.execute(sql)


with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    everywhere([router], f"CREATE ROLE team LOGIN PASSWORD '{PASSWORD}'; GRANT CREATE ON SCHEMA public TO team")
    for sql in (SPY, TABLE.format("parent", ""), TABLE.format("child", "REFERENCES parent ON DELETE CASCADE"),
                TABLE.format("forced", "REFERENCES child ON DELETE CASCADE"), REST):
        everywhere([router], sql, "team")
    c("group", "create", "g", "--owner", "team", "--tables", "child,parted,felt")
    for command in (f"check g --to s1; move g --to s1; trial g; verify g; flip g; backup {c.dir}/backup.sql; verify g --repair; reverse g; flip g; finish g --yes; reconcile; "
                    "move g --to shared; abort g; move g --to shared; flip g; finish g --yes; status").split("; "):
        work()
        c(*command.split(), check=command.split()[0] not in ("check", "trial"))
    everywhere([router], "SELECT spy('nothing')")
    calls = {call for log in (c.dir / "logs").iterdir() for call in re.findall(r"spied: ([a-z ]+ as \w+)", log.read_text())}
    verdict(calls == {"nothing as app"}, f"expected only the superuser's own call, got {sorted(calls)}")
