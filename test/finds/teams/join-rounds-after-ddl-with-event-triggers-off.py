#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""The same as join-rounds-after-owners-own-migration.py, for a team that switches event triggers off. CONTROL=1 sends the DDL through the router."""
import pathlib
import runpy

runpy.run_path(str(pathlib.Path(__file__).with_name("join-rounds-after-owners-own-migration.py")), run_name="unseen")
