#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""DDL that defines nothing, on a direct connection with event triggers off, is refused, or else a session keeps what the code that it
has exposed sets. That connection's other work goes on, and so does upkeep of the catalogs. CONTROL=1 leaves event triggers on.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """CREATE FUNCTION note() RETURNS bool LANGUAGE sql AS $$ SELECT set_config('app.last', 'set', false) <> '' $$;
    CREATE TABLE moved (id int); CREATE SCHEMA near;
    CREATE TABLE renamed (id int); CREATE TABLE spare (id int, noted bool DEFAULT note());
    CREATE TABLE near.hidden (id int); CREATE TABLE hidden (id int, noted bool DEFAULT note());
    CREATE TABLE ruled (id int); CREATE RULE r AS ON INSERT TO ruled DO ALSO INSERT INTO public.hidden VALUES (1); ALTER TABLE ruled DISABLE RULE r;
    CREATE TABLE secured (id int); CREATE POLICY p ON secured WITH CHECK (note());
    CREATE FUNCTION quiet() RETURNS bool LANGUAGE sql AS 'SELECT true'; CREATE FUNCTION loud() RETURNS bool LANGUAGE sql AS 'SELECT note()';
    CREATE TYPE mood AS ENUM ('sad'); CREATE SEQUENCE ids;
    CREATE ROLE clerk; GRANT USAGE ON SCHEMA near TO clerk; GRANT ALL ON ALL TABLES IN SCHEMA public, near TO clerk"""
EXPOSING = {
    "ALTER TABLE renamed RENAME TO old; ALTER TABLE spare RENAME TO renamed": "INSERT INTO renamed VALUES (1)",
    "DROP TABLE near.hidden": "INSERT INTO hidden VALUES (1)",
    "ALTER TABLE ruled ENABLE RULE r": "INSERT INTO ruled VALUES (1)",
    "ALTER TABLE secured ENABLE ROW LEVEL SECURITY": "INSERT INTO secured VALUES (1)",
    "ALTER FUNCTION quiet RENAME TO old; ALTER FUNCTION loud RENAME TO quiet": "SELECT quiet()",
}
OTHERS = ["ALTER TABLE ruled RENAME id TO key", "ALTER SCHEMA near RENAME TO far", "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'", "ALTER SEQUENCE ids CYCLE",
          "ALTER FUNCTION note SECURITY DEFINER", "REVOKE ALL ON ruled FROM clerk", "DROP POLICY p ON secured", "DROP RULE r ON ruled"]
UPKEEP = ["REINDEX TABLE pg_init_privs", "VACUUM FULL pg_enum", "CREATE INDEX i ON ruled (id)", "REINDEX INDEX CONCURRENTLY i", "DROP INDEX CONCURRENTLY i",
          "CREATE TEMPORARY TABLE scratch (id int)"]
HARMLESS = ["SELECT count(*) FROM pg_class c JOIN pg_init_privs ON objoid = c.oid WHERE objoid = 1259", "VACUUM ANALYZE pg_class, secured",
            "SELECT lo_from_bytea(0, 'a'); SELECT FROM pg_type", "INSERT INTO secured VALUES (1)"]

with cluster(nodes=1, routers=1) as c:
    client, admin = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])  # which is older than the split
    client.execute(SCHEMA)
    admin.execute("SELECT FROM pg_class, pg_attribute, pg_rewrite, pg_proc, pg_init_privs LIMIT 1")
    c.split("g", "moved", "s1")
    admin.execute(f"SET event_triggers = {CONTROL}")
    client.execute("SET search_path = near, public; SET ROLE clerk")
    wrong = []
    for ddl, sql in EXPOSING.items():
        client.execute(f"{sql}; SET app.last = ''")
        if answer(admin, ddl) != "ERROR 0A000":
            client.execute(sql)
            if answer(client, "SELECT current_setting('app.last'), count(*) FROM moved") != [("set", 0)]:
                wrong.append(f"a setting is lost after {ddl}")
    if not CONTROL and not wrong:
        wrong += [f"{ddl} is not refused" for ddl in OTHERS if answer(admin, ddl) != "ERROR 0A000"]
        status = c.status()
        for member in status["routers"] + status["coordinators"] + status["movers"]:  # as before any removal
            c("dev", "stop", member["name"], "--dir", c.dir)
        for sql in [*HARMLESS, "SET event_triggers = on", *UPKEEP, "SELECT cleave.release_built_ins()", "SET event_triggers = off", *OTHERS]:
            if str(answer(admin, sql)).startswith("ERROR"):
                wrong.append(f"{sql} fails")
    verdict(not wrong, f"these differ from one PostgreSQL: {wrong}")
