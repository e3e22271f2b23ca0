#!/usr/bin/python3
"""An administrator revokes an extension's function and a built-in one from PUBLIC, directly on the first store, and runs `cleave reconcile` as status asks.
It says that the stores agree, and the warning goes. Any role can still call both, in a query that names a moved table. Breaks A1 and reconcile's "if the schemas agree".
Same kind as operator/reconcile-forgives-real-differences. Cause: describeSQL in internal/move/seed/describe.go has no privileges of extensions' members or of pg_catalog, which seeding does copy."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, verdict
from roles import PASSWORD, everywhere, outcome

with cluster(nodes=1, routers=1) as c:
    router = c.routers()[0]
    everywhere([router], f"""CREATE ROLE web LOGIN PASSWORD '{PASSWORD}'; CREATE EXTENSION pgcrypto;
        CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1); GRANT SELECT ON orders TO web""")
    c.split("orders", "orders", "s1")
    everywhere([router if CONTROL else c.primary("shared")["dsn"]], "REVOKE EXECUTE ON FUNCTION gen_random_bytes, pg_sleep FROM PUBLIC")
    if (done := c("reconcile", check=False)).returncode:
        verdict("gen_random_bytes" in done.stderr and "pg_sleep" in done.stderr, done.stderr)
    got = [outcome(router, "web", f"SELECT {call} IS NOT NULL FROM orders") for call in ("gen_random_bytes(1)", "pg_sleep(0)")]
    verdict(got == ["ERROR 42501"] * 2, f"reconcile said {done.stdout.strip()!r}, and the calls give {got}")
