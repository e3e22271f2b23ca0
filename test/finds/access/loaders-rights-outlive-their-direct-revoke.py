#!/usr/bin/python3
"""For a bulk load, one role may set session_replication_role, and another has it as its default. The administrator takes both back directly in the first store,
as can be done with a membership, and reconcile says that the stores agree. Through a router, the first role still switches off a moved table's foreign key and stores an orphan,
and each valid insert of the second gets 42501. Breaks A1, A3 and P7. Same kind as tools/direct-revoke-of-membership-is-never-noticed.
Cause: rolesSQL in internal/move/seed/roles.go has no undo for a privilege on a parameter or the database, nor for a setting outside MeaningSettings."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, verdict
from roles import PASSWORD, everywhere, outcome

with cluster(nodes=1, routers=1) as c:
    router, first = c.routers()[0], c.primary("shared")["dsn"]
    everywhere([first], f"""CREATE ROLE loader LOGIN PASSWORD '{PASSWORD}'; CREATE ROLE importer LOGIN PASSWORD '{PASSWORD}';
        CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (customer int REFERENCES customers); INSERT INTO customers VALUES (1);
        GRANT ALL ON orders TO PUBLIC; GRANT SET ON PARAMETER session_replication_role TO loader; ALTER ROLE importer SET session_replication_role = replica""")
    c.split("orders", "orders,customers", "s1")
    everywhere([router if CONTROL else first], "REVOKE SET ON PARAMETER session_replication_role FROM loader; ALTER ROLE importer RESET ALL")
    if (done := c("reconcile", check=False)).returncode:
        verdict("session_replication_role" in done.stderr, done.stderr)
    orphan = outcome(router, "loader", "INSERT INTO orders SELECT 5 FROM set_config('session_replication_role', 'replica', true)")
    valid = outcome(router, "importer", "INSERT INTO orders VALUES (1)")
    verdict((orphan, valid) == ("ERROR 42501", "INSERT 0 1"), f"the orphan gives {orphan}, and the valid row {valid}")
