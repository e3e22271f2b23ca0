#!/usr/bin/python3
"""Role masked is granted to pg_read_all_data, so that a restrictive policy hides the secret rows from all who read by that role. After a plain move and flip
they see those rows, and so they do in a restored backup. A privilege that is given in this way, as to pg_monitor, is lost instead. Breaks A1, A3 and R11.
Cause: rolesSQL in internal/move/seed/roles.go joins each membership to `roles`, which leaves out the members named pg_*."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from backup.backup_kit import restore
from rig import CONTROL, cluster, plain, verdict
from roles import PASSWORD, everywhere, outcome

with cluster(nodes=1, routers=1) as c, plain() as server:
    router = c.routers()[0]
    everywhere([router], f"""CREATE ROLE masked; CREATE ROLE analyst LOGIN PASSWORD '{PASSWORD}' IN ROLE pg_read_all_data;
        GRANT masked TO {'analyst' if CONTROL else 'pg_read_all_data'};
        CREATE TABLE notes (id int PRIMARY KEY, secret boolean); INSERT INTO notes VALUES (1, false), (2, true); ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY anyone ON notes USING (true); CREATE POLICY mask ON notes AS RESTRICTIVE TO masked USING (NOT secret)""")
    read = "SELECT id FROM notes ORDER BY 1"
    before = outcome(router, "analyst", read)
    assert before == [(1,)]
    c.split("notes", "notes", "s1")
    c("backup", script := c.dir.parent / "backup.sql")
    restored, done = restore(server, "restored", script)
    assert done.returncode == 0, done.stderr
    moved, back = outcome(router, "analyst", read), outcome(restored, "analyst", read)
    verdict(moved == back == before, f"the analyst saw {before}, and sees {moved} after the move and {back} in a restored backup")
