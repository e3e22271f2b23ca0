#!/usr/bin/python3
# Expected to fail, by a race.
"""Two checkouts each update one hot row first, and then book the same seat. The row puts them in line, so in PostgreSQL one commits and the other gets
23505, and they cannot deadlock. In a sale they do: the row stands still for a second, and one gets 40P01. No fault, and no move. Breaks C2 and C4.

One of them has deferred its insert, and must run it after all because a query follows. lockAndRun (router/deferral/undefer.go) runs deferred
inserts ahead of the update that came before them. So it takes the seat's key and waits for the row, whose holder then waits for that key.

CONTROL=1 sends no crowd, so no table is hot.
"""
from crowd import SELL, STOCK, Client, heat
from rig import CONTROL, cluster, connect, verdict

BOOK, LOOK = "INSERT INTO seats VALUES ('A1')", "SELECT qty FROM stock WHERE id = 1"

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(STOCK + "CREATE TABLE seats (seat text PRIMARY KEY)")
    if not CONTROL:
        heat(router)
    first, second = Client(router), Client(router)
    steps = [(first, "BEGIN"), (first, SELL), (first, BOOK), (second, "BEGIN"), (second, SELL), (second, LOOK), (first, LOOK), (second, BOOK),
             (first, "COMMIT"), (second, "COMMIT")]
    got = [sent.result() for sent in [client(sql, patience=1 if client is second and sql == LOOK else 0.4) for client, sql in steps]]
    errors = [told for told in got if str(told).startswith("ERROR")]
    verdict(errors in (["ERROR 23505"], ["ERROR 40001"]) and got.count("COMMIT") == 1, f"expected one commit, and 23505 or 40001 for the other, got {got}")
