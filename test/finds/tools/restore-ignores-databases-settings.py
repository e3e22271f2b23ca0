#!/usr/bin/python3
"""A backup restores, with the same generated values, although its checks and indexes rest on the database's time zone, its search_path,
and a change to a built-in text search configuration.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import restore
from rig import answer, cluster, connect, plain, verdict

SCHEMA = """CREATE EXTENSION unaccent; ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR word WITH unaccent, english_stem;
    CREATE FUNCTION tidy(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN trim($1); END';
    CREATE FUNCTION slug(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(tidy($1)); END';
    CREATE FUNCTION shown(timestamptz) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT $1::text';
    CREATE TABLE t (name text, at timestamptz, day date CHECK (day = at::date), span interval,
        label text GENERATED ALWAYS AS (shown(at)) STORED, words tsvector GENERATED ALWAYS AS (to_tsvector('english', name)) STORED);
    INSERT INTO t VALUES ('Caf\u00e9', '2027-01-05 21:00', '2027-01-05', interval '-1 day' + interval '2 hours')"""
QUERY = "SELECT t::text FROM t"

with cluster("shared", nodes=1, routers=1) as c, plain() as other:
    for setting in ("TimeZone = 'America/New_York'", "DateStyle = 'SQL, DMY'", "IntervalStyle = sql_standard"):
        connect(c.routers()[0]).execute(f"ALTER DATABASE app SET {setting}")
    db = connect(c.routers()[0])
    db.execute(SCHEMA)
    if db.info.server_version < 170000:  # later ones build indexes under a search_path of their own
        db.execute("CREATE UNIQUE INDEX ON t (slug(name))")
    c("backup", c.dir / "backup.sql")
    done = restore(other, c.dir / "backup.sql")
    wanted, got = answer(db, QUERY), answer(connect(other), QUERY)
    verdict(not done.returncode and got == wanted, f"expected {wanted}; the restore exited {done.returncode} ({done.stderr.strip()[-200:]}) and gave {got}")
