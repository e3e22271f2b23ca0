#!/usr/bin/python3
# Expected to fail.
"""A team readies its new store with a publication FOR ALL TABLES and a slot, before the first move there. docs/feeds.md says that the move is then refused. But check and move pass,
and the reader gets every copied row as a new insert, and an update as a delete and an insert. There is no fault. Breaks F7 and F1.
Cause: move.checkFeeds in internal/move/check/feeds.go looks for the group's tables in the target's publications, and a store that is not yet seeded has none.
CONTROL=1 makes a publication of that table after the flip."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical, poll
from rig import CONTROL, answer, connect, verdict


def publish(what: str) -> None:
    if answer(team, f"CREATE PUBLICATION changes FOR {what}") != "CREATE PUBLICATION":
        verdict(True, "the publication is refused")
    team.execute("SELECT pg_create_logical_replication_slot('mailer', 'pgoutput')")


with logical("shared,s1", nodes=1) as c:
    router = c.routers()[0]
    app, team = connect(router), connect(router, options="--cleave.store=s1")
    app.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2), (3)")
    if not CONTROL:
        publish("ALL TABLES")
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    if (move := c("move", "orders", "--to", "s1", check=False)).returncode:
        verdict("changes" in move.stdout + move.stderr, f"the move is refused: {move.stderr[-300:]}")
    c("flip", "orders")
    if CONTROL:
        publish("TABLE orders")
    app.execute("INSERT INTO orders VALUES (4)")
    got = poll(c.primary("s1")["dsn"], "mailer", "changes")
    verdict(got == [("I", "4")], f"expected a refusal, or only the new order in the feed, got {got}")
