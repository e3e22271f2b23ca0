#!/usr/bin/python3
"""Only the application puts an extension's schema on its search_path, so the restore compares citext as text, in a generated column and in an index.
It ended well. It must give the same values, or end with an error that names those tables and no other. A team's operator must not come onto the path.
CONTROL=1 gives the database that path."""
import sys

sys.dont_write_bytecode = True
from backup_kit import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

QUERY = "SELECT is_admin FROM users"

with cluster("shared", nodes=1, routers=1) as c, plain() as server:
    conn = connect(c.routers()[0])
    conn.execute("CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions; SET search_path = public, extensions")
    if CONTROL:
        conn.execute(f"ALTER DATABASE {conn.info.dbname} SET search_path = public, extensions")
    conn.execute("""CREATE FUNCTION names_admin(kind text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN kind::extensions.citext = 'admin'; END $$;
        CREATE TABLE users (kind text, is_admin boolean GENERATED ALWAYS AS (names_admin(kind)) STORED); INSERT INTO users VALUES ('Admin');
        CREATE TABLE guests (LIKE users INCLUDING GENERATED); INSERT INTO guests VALUES ('guest'); CREATE TABLE nobody (LIKE users INCLUDING GENERATED);
        CREATE TABLE logins (kind text); CREATE INDEX ON logins (kind) WHERE names_admin(kind); INSERT INTO logins VALUES ('Admin');
        CREATE ROLE team; CREATE SCHEMA a_team AUTHORIZATION team; GRANT USAGE ON SCHEMA extensions TO team; SET ROLE team;
        CREATE FUNCTION a_team.never(citext, citext) RETURNS boolean RETURN false;
        CREATE OPERATOR a_team.= (leftarg = citext, rightarg = citext, function = a_team.never); RESET ROLE""")
    print(c("backup", c.dir / "all.sql").stderr, end="")
    dsn, done = restore(server, "restored", c.dir / "all.sql")
    was, got = answer(conn, QUERY), answer(connect(dsn), QUERY)
    named = [table for table in ("users", "guests", "nobody", "logins") if f"table public.{table} " in done.stderr]
    lent = answer(connect(dsn), "SELECT proconfig FROM pg_proc WHERE proname = 'names_admin'")
    verdict(lent == [(None,)] and (named == ["users", "logins"] and not CONTROL if done.returncode else was == got),
            f"psql exits {done.returncode}; the cluster has {was}, and the restored database {got} {' '.join(done.stderr.split())}")
