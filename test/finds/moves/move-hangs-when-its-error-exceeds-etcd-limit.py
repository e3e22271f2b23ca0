#!/usr/bin/python3
"""An old row breaks a check whose function quotes the value in its error, and the value has 2 MB. With a small one the move is undone, and the command names the cause.
With this one the command never returns, and the group stays half moved. No fault is needed.

Breaks docs/moving.md ("the move is undone and the command names the cause")."""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE FUNCTION is_manifest(doc jsonb) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN true; END $$;
        CREATE TABLE shipments (id int PRIMARY KEY, manifest jsonb CHECK (is_manifest(manifest)))""")
    conn.execute("INSERT INTO shipments VALUES (1, jsonb_build_object('scan', repeat('ab', %s)))", [10 if CONTROL else 1000000])
    conn.execute("""CREATE OR REPLACE FUNCTION is_manifest(doc jsonb) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$
        BEGIN IF NOT doc ? 'carrier' THEN RAISE check_violation USING MESSAGE = 'no carrier in ' || doc::text; END IF; RETURN true; END $$""")
    c("group", "create", "g", "--owner", "g", "--tables", "shipments")
    try:
        done = c("move", "g", "--to", "s1", check=False, timeout=80)
        verdict(True, f"the move ended with {done.returncode}: {done.stderr[-150:]!r}")
    except subprocess.TimeoutExpired:
        group, = c.status()["groups"]
        verdict(False, f"expected the move to end, got no answer in 80 s; status has phase {group['phase']} and {group['detail'][:100]!r}")
