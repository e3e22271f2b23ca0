#!/usr/bin/python3
"""Members of pg_read_all_data and pg_write_all_data neither read nor change rows in schema cleave, by query_to_xml or dynamic SQL.

The control grants the same privileges on all tables of schema public instead.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import os
import subprocess

from roles import PASSWORD, everywhere, outcome
from rig import CLEAVE, CONTROL, PORT, cluster, verdict

GRANTS = "GRANT pg_read_all_data TO analyst; GRANT pg_write_all_data TO loader"
if CONTROL:
    GRANTS = "GRANT SELECT ON ALL TABLES IN SCHEMA public TO analyst; GRANT INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO loader"

with cluster("shared,s1", nodes=1) as c:
    router = c.routers()[0]
    everywhere([router], f"""
        CREATE ROLE team;
        CREATE ROLE analyst LOGIN PASSWORD '{PASSWORD}';
        CREATE ROLE loader LOGIN PASSWORD '{PASSWORD}';
        CREATE TABLE notes (reader text, note text);
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON notes USING (reader = current_user);
        {GRANTS}""")
    c("group", "create", "notes", "--owner", "team", "--role", "team", "--tables", "notes")
    c("move", "notes", "--to", "s1")
    everywhere([router], "INSERT INTO notes VALUES ('boss', 'hidden-marker')")
    assert outcome(router, "analyst", "SELECT * FROM notes") == []

    read = outcome(router, "analyst", "SELECT query_to_xml('SELECT key FROM cleave.outbox_1', true, true, '')::text")
    outcome(router, "loader", "DO $$ BEGIN EXECUTE format('UPDATE %I.groups SET role = %L', 'cleave', 'loader'); END $$")
    own = {name: value for name, value in os.environ.items() if name != "CLEAVE_CONFIG"} | {"PGPASSWORD": PASSWORD}
    done = subprocess.run([CLEAVE, "abort", "notes", "--router", f"postgres://loader@127.0.0.1:{PORT}/app"], env=own, capture_output=True, timeout=120)
    got = {"analyst read the hidden row": "hidden-marker" in str(read), "loader aborted the move": done.returncode == 0}
    verdict(not any(got.values()), f"expected neither, got {got}")
