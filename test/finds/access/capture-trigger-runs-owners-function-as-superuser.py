#!/usr/bin/python3
"""A moving table's owner cannot have its function run as another role by renaming the key column through a temporary type. The script
tries a router and the store itself. The control renames the column with ALTER TABLE.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, login, outcome
from rig import CONTROL, answer, cluster, verdict

RENAME = ["CREATE TYPE pg_temp.shape AS (id int)", "ALTER TABLE {0} OF pg_temp.shape", "ALTER TYPE pg_temp.shape RENAME ATTRIBUTE id TO k CASCADE"]
if CONTROL:
    RENAME = ["ALTER TABLE {0} RENAME id TO k"]

with cluster("shared,s1", nodes=1) as c:
    router = c.routers()[0]
    everywhere([router], f"CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}'; GRANT CREATE ON SCHEMA public TO ann")
    everywhere([router], """
        CREATE TABLE by_router (id int PRIMARY KEY);
        CREATE TABLE by_store (id int PRIMARY KEY);
        CREATE TABLE marker (way text, ran_as text);
        CREATE FUNCTION id(record) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN
            INSERT INTO public.marker VALUES (current_setting('application_name'), current_user);
            RETURN 1;
        END $$""", "ann")
    c("group", "create", "g", "--owner", "ann", "--tables", "by_router,by_store")
    c("move", "g", "--to", "s1")

    for table, dsn in (("by_router", router), ("by_store", c.primary("shared")["dsn"])):
        with login(dsn, "ann", application_name=table) as conn:
            for sql in [*RENAME, "INSERT INTO {0} VALUES (1)", "ALTER TABLE {0} NOT OF"][:None if not CONTROL else -1]:
                answer(conn, sql.format(table))
    got = outcome(router, "ann", "SELECT way, ran_as, rolsuper FROM marker JOIN pg_roles ON rolname = ran_as WHERE ran_as <> 'ann'")
    verdict(got == [], f"expected the function never to run as another role, got (way, role, superuser) {got}")
