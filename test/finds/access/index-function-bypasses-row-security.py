#!/usr/bin/python3
# Expected to fail.
"""A table has FORCE ROW LEVEL SECURITY and a foreign key to another store. The key's checks run as a role that has the owner's
privileges and BYPASSRLS, and so does a function in the table's statistics. It sees rows that another table's policy hides from the owner."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, login
from rig import cluster, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    everywhere([router], f"""CREATE ROLE team LOGIN PASSWORD '{PASSWORD}'; GRANT CREATE ON SCHEMA public TO team;
        CREATE TABLE payroll AS SELECT 'hidden' AS secret; GRANT SELECT ON payroll TO team; ALTER TABLE payroll ENABLE ROW LEVEL SECURITY""")
    everywhere([router], """CREATE FUNCTION zero() RETURNS int LANGUAGE plpgsql IMMUTABLE SET row_security = on AS
            $$ BEGIN RAISE LOG 'saw %', (TABLE public.payroll); RETURN 0; END $$;
        CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1); CREATE TABLE child (parent int REFERENCES parent);
        ALTER TABLE child ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY""", "team")
    c.split("g", "parent", "s1")
    conn = login(router, "team")
    conn.execute("CREATE STATISTICS spread ON (parent + zero()) FROM child")
    conn.execute("DELETE FROM parent")
    seen = sum(log.read_text().count("saw hidden") for log in (c.dir / "logs").iterdir())
    verdict(not seen, f"expected the function to see no row, and it saw one {seen} times")
