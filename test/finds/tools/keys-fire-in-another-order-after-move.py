#!/usr/bin/python3
"""Two keys whose OIDs have different lengths fire in the same order after a move, so a DELETE has the same outcome.

CONTROL=1 keeps both on one side of 100,000.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1);
        CREATE TABLE invoices (owner int REFERENCES users ON DELETE CASCADE, approver int); INSERT INTO invoices VALUES (1, 1)""")
    if not CONTROL:  # as long values and temporary tables do
        for statement in ("BEGIN", "SELECT count(lo_create(0)) FROM generate_series(1, 90000)", "ROLLBACK"):
            conn.execute(statement)
    conn.execute("ALTER TABLE invoices ADD FOREIGN KEY (approver) REFERENCES users ON DELETE RESTRICT")

    def delete() -> object:
        with conn.transaction(force_rollback=True):
            return answer(conn, "DELETE FROM users")

    before = delete()
    c.split("billing", "users,invoices", "s1")
    after = delete()
    verdict(before == after, f"DELETE FROM users: {before} before the move, and {after} after")
