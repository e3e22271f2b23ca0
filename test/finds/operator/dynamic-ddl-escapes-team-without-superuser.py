#!/usr/bin/python3
"""A database is adopted with the four documented grants, so it has no event triggers. Dynamic SQL changes a table whose group has a role
that the session is not in. The control sends the statement by itself."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import adopted, with_password
from rig import CONTROL, PORT, answer, connect, plain, verdict

CHANGES = ["ALTER TABLE loans ADD due date", "ALTER TABLE loans DROP CONSTRAINT loans_pkey", "ALTER TABLE loans RENAME TO debts"]
CHANGES += [] if CONTROL else ["DROP TABLE loans", "RESET ALL; ALTER TABLE loans ENABLE ROW LEVEL SECURITY"]

with plain() as database, adopted() as c:
    connect(with_password(database)).execute("""SET password_encryption = 'scram-sha-256';
        CREATE ROLE team; GRANT CREATE ON SCHEMA public TO PUBLIC; CREATE ROLE builder LOGIN PASSWORD 'pw'; CREATE TABLE loans (id int PRIMARY KEY); ALTER TABLE loans OWNER TO builder;
        CREATE ROLE cleave LOGIN PASSWORD 'x'; GRANT CREATE ON DATABASE app TO cleave;
        GRANT pg_read_all_data, pg_read_all_stats, pg_signal_backend TO cleave""")
    c.init(database.replace("app@", "cleave:x@"), "lending")
    assert c.run()
    c("group", "create", "loans", "--owner", "lending", "--role", "team", "--tables", "loans")
    builder = connect(f"postgres://builder:pw@127.0.0.1:{PORT}/app")
    got = {sql: answer(builder, sql if CONTROL else f"DO $$ BEGIN EXECUTE '{sql}'; END $$") for sql in CHANGES}
    allowed = answer(builder, "DO $$ BEGIN EXECUTE 'LOCK loans; TRUNCATE loans; CREATE TABLE mine (); ANALYZE loans'; END $$")
    verdict(set(got.values()) == {"ERROR 42501"} and allowed == "DO", f"expected 42501 for each change, got {got}, and {allowed} for TRUNCATE")
