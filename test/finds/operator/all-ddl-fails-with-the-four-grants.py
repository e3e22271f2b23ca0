#!/usr/bin/python3
"""DDL through a router works in a database that has a view and a group, and was adopted with the four documented grants."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import adopted, with_password
from rig import CONTROL, PORT, answer, connect, plain, verdict

with plain() as database, adopted() as c:
    direct = connect(with_password(database))
    direct.execute("CREATE TABLE loans (id serial PRIMARY KEY)")
    if not CONTROL:
        direct.execute("CREATE VIEW open_loans AS SELECT * FROM loans")
    direct.execute("""CREATE ROLE cleave LOGIN PASSWORD 'x'; GRANT CREATE ON DATABASE app TO cleave;
        GRANT pg_read_all_data, pg_read_all_stats, pg_signal_backend TO cleave""")
    c.init(database.replace("app@", "cleave:x@"), "lending")
    assert c.run()
    c("group", "create", "loans", "--owner", "lending", "--tables", "loans")
    ours = connect(f"postgres://app:pw@127.0.0.1:{PORT}/app")
    got = [answer(ours, sql) for sql in ("ALTER TABLE loans ADD due date", "CREATE TABLE members (id int)", "CREATE INDEX ON loans (id)")]
    print("status --check: exit", c("status", "--check", check=False).returncode)
    expected = ["ALTER TABLE", "CREATE TABLE", "CREATE INDEX"]
    verdict(got == expected, f"expected {expected}, got {got}")
