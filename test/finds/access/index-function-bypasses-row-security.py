#!/usr/bin/python3
"""A table has FORCE ROW LEVEL SECURITY and a foreign key to another store. The key's checks run as a role that has the owner's
privileges and BYPASSRLS. A function in the table's statistics must not, or it sees rows that another table's policy hides from the owner."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import psycopg
from roles import PASSWORD, everywhere, login
from rig import cluster, connect, verdict

PLANT, USE = "CREATE STATISTICS spread ON (parent + zero()) FROM child", "DELETE FROM parent; INSERT INTO parent VALUES (1)"

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    everywhere([router], f"""CREATE ROLE team LOGIN PASSWORD '{PASSWORD}'; GRANT CREATE ON SCHEMA public TO team;
        CREATE TABLE payroll AS SELECT 'hidden' AS secret; GRANT SELECT ON payroll TO team; ALTER TABLE payroll ENABLE ROW LEVEL SECURITY""")
    everywhere([router], """CREATE FUNCTION zero() RETURNS int LANGUAGE plpgsql IMMUTABLE SET row_security = on AS
            $$ BEGIN RAISE LOG 'saw %', (TABLE public.payroll); RETURN 0; EXCEPTION WHEN insufficient_privilege OR SQLSTATE 'CL001' THEN RETURN 0; END $$;
        CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1); CREATE TABLE child (parent int REFERENCES parent);
        ALTER TABLE child ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY""", "team")
    conn = login(router, "team")
    conn.execute(PLANT)
    c("group", "create", "g", "--owner", "g", "--tables", "parent")
    got = ["FORCE ROW LEVEL" in " ".join(c("check", "g", "--to", "s1", check=False).stdout.split())]
    conn.execute("DROP STATISTICS spread")
    c("move", "g", "--to", "s1")
    c("flip", "g")
    steps = [(conn, PLANT, True), (conn, USE, False),
             (conn, "ALTER FUNCTION zero SECURITY DEFINER", False), (conn, PLANT, False), (conn, USE, False),
             (conn, "ALTER FUNCTION zero SECURITY INVOKER", True),
             (admin := connect(router), "REVOKE SELECT ON payroll FROM team", False),
             (conn, "ALTER FUNCTION zero SECURITY INVOKER", False), (conn, USE, False),
             (admin, "GRANT SELECT ON payroll TO PUBLIC", False), (conn, USE, True)]
    for who, sql, _ in steps:
        try:
            who.execute(sql)
            got.append(False)
        except psycopg.Error as error:
            got.append(error.sqlstate == "0A000" or error.sqlstate)
    expected = [True] + [refused for *_, refused in steps]
    seen = sum(log.read_text().count("saw hidden") for log in (c.dir / "logs").iterdir())
    verdict(not seen and got == expected, f"expected the function to see no row, and it saw one {seen} times; expected the refusals {expected}, got {got}")
