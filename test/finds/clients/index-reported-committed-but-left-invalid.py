#!/usr/bin/python3
"""CREATE UNIQUE INDEX CONCURRENTLY is said to be committed only if the index is valid.

The table is in the first store. The primary of another store, s1, is killed just before the statement. CONTROL=1 kills nothing.
"""
import pathlib
import signal
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from procs import node_pids
from rig import CONTROL, answer, cluster, connect, send, verdict
from wire import Client, query

with cluster("shared,s1") as c:
    dsn = c.routers()[0]
    admin, migration = connect(dsn), Client(dsn, timeout=90)
    admin.execute("CREATE TABLE users (id int, email text); INSERT INTO users VALUES (1, 'a@example.org'); CREATE TABLE orders (k int PRIMARY KEY)")
    c.split("g", "orders", "s1")
    primary = node_pids(c.primary("s1"))
    admin.execute("SELECT * FROM orders JOIN users ON id = k")

    if not CONTROL:
        send(primary, signal.SIGKILL)
    told = migration.ask(query("CREATE UNIQUE INDEX CONCURRENTLY one_email ON users (email)"))
    print("the client was told:", told, migration.errors)

    claimed = told[0] == "C CREATE INDEX" or any("transaction was committed" in message for message in migration.errors)
    duplicate = answer(admin, "INSERT INTO users VALUES (2, 'a@example.org')")
    valid = answer(admin, "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('one_email')")
    right = not claimed or valid == [(True,)] and duplicate == "ERROR 23505"
    verdict(right, f"expected a working index if it is said to be committed; said so: {claimed}, valid: {valid}, a duplicate: {duplicate}")
