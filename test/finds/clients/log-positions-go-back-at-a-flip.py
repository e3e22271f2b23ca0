#!/usr/bin/python3
"""A table stamps its rows with the log's position, and a reader asks for those past the last position that it has seen. `cleave check` says nothing, and after the
flip new rows get the other store's much lower positions, so the reader never gets them. No fault is needed.

Breaks the rule behind the promises (one PostgreSQL's answer, or an error), and `check`'s promise to block "what would change its meaning".
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE archive AS SELECT repeat('x', 1000) || generate_series(1, 60000) AS text;
    CREATE TABLE changes (what text PRIMARY KEY, position pg_lsn NOT NULL DEFAULT pg_current_wal_insert_lsn())"""

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    seen = {}
    for conn in ours, theirs:
        conn.execute(SCHEMA)
        conn.execute("INSERT INTO changes VALUES ('before')")
        seen[conn] = conn.execute("SELECT max(position)::text FROM changes").fetchone()[0]
    if not CONTROL:
        c("group", "create", "g", "--owner", "g", "--tables", "changes")
        if any(c(*command, check=False).returncode for command in [("move", "g", "--to", "s1"), ("flip", "g")]):
            verdict(True, "the move is refused")
    results = []
    for conn in ours, theirs:
        written = answer(conn, "INSERT INTO changes VALUES ('after')")
        results.append(written if written.startswith("ERROR") else answer(conn, "SELECT what FROM changes WHERE position > %s::pg_lsn", [seen[conn]]))
    got, expected = results
    verdict(got == expected or str(got).startswith("ERROR"), f"expected {expected}, got {got}")
