#!/usr/bin/python3
# Expected to fail.
"""A database is adopted without a superuser, so it has no event triggers. A table's owner, who is not in its group's role, changes it on a direct
connection. CONTROL=1 makes cleave's user a superuser."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, adopted, outcome
from rig import CONTROL, verdict

SCHEMA = f"CREATE ROLE team; CREATE ROLE builder LOGIN PASSWORD '{PASSWORD}'; CREATE TABLE loans (id int PRIMARY KEY); ALTER TABLE loans OWNER TO builder"
GRANTS = "GRANT CREATE ON DATABASE app TO cleave; GRANT pg_read_all_data, pg_read_all_stats, pg_signal_backend TO cleave"

with adopted(SCHEMA, powers="ALTER ROLE cleave SUPERUSER" if CONTROL else GRANTS) as c:
    c("group", "create", "loans", "--owner", "lending", "--role", "team", "--tables", "loans")
    got = outcome(c.direct, "builder", "ALTER TABLE loans ADD due date")
    verdict(got == "ERROR 42501", f"expected 42501, got {got}")
