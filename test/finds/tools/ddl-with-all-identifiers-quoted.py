#!/usr/bin/python3
"""DDL on a moving group, and in functions, works in a session with quote_all_identifiers=on. CONTROL=1 leaves that off."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c, connect(c.routers()[0]) as db:
    db.execute(f"""CREATE SCHEMA old; CREATE TABLE old.items (id int PRIMARY KEY);
        CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1);
        CREATE FUNCTION migrate() RETURNS void LANGUAGE plpgsql AS 'BEGIN ALTER TABLE notes ADD tag int DEFAULT 7; END';
        ALTER DATABASE app SET quote_all_identifiers = {'off' if CONTROL else 'on'}""")
    c("group", "create", "g", "--owner", "g", "--tables", "old.items,notes")
    c("move", "g", "--to", "s1")
    with connect(c.routers()[0]) as quoting:
        got = [answer(quoting, sql) for sql in (
            "ALTER TABLE notes ADD body text", "SELECT migrate()", "CREATE INDEX ON notes (body)", "DO 'BEGIN ALTER TABLE old.items ADD n int; END'",
            "CREATE TEMP TABLE scratch (n int CHECK (n > 0))", "ALTER TABLE scratch DROP CONSTRAINT scratch_n_check", "CREATE POLICY p ON scratch USING (true)",
            "DROP POLICY p ON scratch", "DROP TABLE scratch", "DROP SCHEMA old CASCADE", "INSERT INTO notes VALUES (2)")]
        c("flip", "g")
        got.append(answer(quoting, "TRUNCATE notes; INSERT INTO notes VALUES (3)"))
        tags = answer(quoting, "SELECT id, tag FROM notes")
    errors = [a for a in got if str(a).startswith("ERROR")]
    verdict(not errors and tags == [(3, 7)] and c("reconcile", check=False).returncode == 0, f"the answers are {got}, and the rows {tags}")
