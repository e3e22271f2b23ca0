#!/usr/bin/python3
"""After COMMIT a session has the last value that it gave a setting or its role, whichever stores ran the statements.

CONTROL=1 leaves the table in the first store.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, connect, plain, verdict

SCHEMA = """
CREATE ROLE worker; CREATE TABLE notes (tenant text, note text); GRANT SELECT ON notes TO worker;
INSERT INTO notes VALUES ('acme', 'of acme'), ('zeta', 'of zeta');
ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (tenant = current_setting('app.tenant'))
"""

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn = c.routers()[0]
    for each in (dsn, reference):
        connect(each).execute(SCHEMA)
    if not CONTROL:
        c.split("g", "notes", "s1")
    wrong = differs("set_config, then SET", dsn, reference, [
        "SET ROLE worker", "SET app.tenant = 'zeta'",
        "BEGIN", "SELECT note FROM notes",
        "SELECT set_config('app.tenant', 'acme', false)", "SELECT note FROM notes",
        "SET app.tenant = 'zeta'", "SELECT note FROM notes",
        "COMMIT", "SHOW app.tenant", "SELECT note FROM notes",
    ])
    wrong |= differs("a role, then RESET ROLE", dsn, reference, [
        "BEGIN", "SELECT count(*) FROM notes", "SELECT set_config('role', 'worker', false)", "RESET ROLE", "COMMIT", "SELECT current_user",
    ])
    verdict(not wrong, "expected the last value to last")
