#!/usr/bin/python3
# Expected to fail.
"""A member of pg_write_all_data sets one of cleave's own sequences by dynamic SQL. Row security does not cover sequences.

The control grants the same privileges on all tables of schema public instead.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, verdict

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    rights = "UPDATE ON ALL TABLES IN SCHEMA public" if CONTROL else "pg_write_all_data"
    everywhere([router], f"CREATE ROLE loader LOGIN PASSWORD '{PASSWORD}'; GRANT {rights} TO loader")
    got = outcome(router, "loader", "DO $$ BEGIN EXECUTE format('SELECT setval(%L, 1000)', 'cleave' || '.stamps'); END $$")
    verdict(got == "ERROR 42501", f"expected ERROR 42501, got {got}")
