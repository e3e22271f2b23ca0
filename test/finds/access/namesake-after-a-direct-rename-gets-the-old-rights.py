#!/usr/bin/python3
"""A role is renamed on the adopted first store, where roles are managed as before, and later a new one takes its name. The other store only gave the old one NOLOGIN, and now
takes it for the new. That reads the moved table with no grant, through a router, while the renamed role gets 42501, and status is silent. Breaks A1 and A3.
Same kind as role-dropped-in-first-store-keeps-its-access. Cause: cleave.retire_role in internal/store/schema/25_roles.sql leaves the role its name and privileges."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from teams.opskit import until
from rig import CONTROL, verdict
from roles import PASSWORD, adopted, everywhere, login, outcome

with adopted(f"CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}'; CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1); GRANT SELECT ON orders TO ann") as c:
    c.split("orders", "orders", "s1")
    store = login(c.primary("s1")["dsn"], "app")
    for change, role in ("ALTER ROLE ann RENAME TO ann_smith", "ann_smith"), (f"CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}'", "ann"):
        everywhere([c.router if CONTROL else c.direct + " dbname=postgres"], change)
        until(lambda: store.execute("SELECT FROM pg_roles WHERE rolname = %s AND rolcanlogin", [role]).rowcount)
    until(lambda: outcome(c.router, "ann", "TABLE orders") != "ERROR 28P01")
    got = [outcome(c.router, role, "TABLE orders") for role in ("ann_smith", "ann")]
    said = [line for key in ("problems", "warnings") for line in c.status()[key] if "ann" in line.split()]
    verdict(got[1] == "ERROR 42501" and (got[0] == [(1,)] or bool(said)), f"the renamed role and its namesake got {got}, and status says {said}")
