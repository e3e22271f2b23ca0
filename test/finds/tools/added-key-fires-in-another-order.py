#!/usr/bin/python3
"""A key that is added during a move fires in the same order before and after the flip, although one store's OIDs have grown a digit."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1);
        CREATE TABLE invoices (owner int REFERENCES users ON DELETE CASCADE, approver int); INSERT INTO invoices VALUES (1, 1);
        CREATE TABLE teams (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE "all teams" PARTITION OF teams DEFAULT; INSERT INTO teams VALUES (1);
        CREATE TABLE plans (owner int REFERENCES teams ON DELETE CASCADE, approver int); INSERT INTO plans VALUES (1, 1)""")
    c("group", "create", "g", "--owner", "g", "--tables", "users,invoices,teams,plans")
    c("move", "g", "--to", "s1")
    connect(c.primary("s1")["dsn"]).execute("SELECT count(pg_nextoid('pg_am', 'oid', 'pg_am_oid_index')) FROM generate_series(1, 90000)")  # as long values do
    conn.execute("ALTER TABLE invoices ADD FOREIGN KEY (approver) REFERENCES users ON DELETE RESTRICT")
    conn.execute("DO $$ BEGIN ALTER TABLE plans ADD FOREIGN KEY (approver) REFERENCES teams ON DELETE RESTRICT; END $$")

    def delete(table: str) -> object:
        with conn.transaction(force_rollback=True):
            return answer(conn, f"DELETE FROM {table}")

    before = [delete("users"), delete("teams")]
    c("flip", "g")
    after = [delete("users"), delete("teams")]
    verdict(before == after == ["DELETE 1"] * 2, f"the deletes gave {before} before the flip, and {after} after")
