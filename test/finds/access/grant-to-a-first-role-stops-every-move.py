#!/usr/bin/python3
"""An adopted database has an extension, and has run GRANT ... ON ALL TABLES or FUNCTIONS for the user of cleave. No store can be seeded from it.
The same grant through a router, after the split, stopped backups and flips. Breaks B1 and R11. Caused by 2a04cb69.
Cause: describeSQL in internal/move/seed/describe.go leaves out what an owner has, and the members of an extension have another owner in each store."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, verdict
from roles import adopted, everywhere

GRANT = f"GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO {'web' if CONTROL else 'app, cleave'}"
with adopted(f"CREATE ROLE web; CREATE EXTENSION pgcrypto; CREATE TABLE orders (id int PRIMARY KEY); {GRANT}") as c:
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    if (done := c("move", "orders", "--to", "s1", check=False)).returncode == 0:
        c("flip", "orders")
        everywhere([c.router], GRANT)
        done = c("backup", c.dir.parent / "b.sql", check=False)
    verdict(done.returncode == 0, done.stderr[:400])
