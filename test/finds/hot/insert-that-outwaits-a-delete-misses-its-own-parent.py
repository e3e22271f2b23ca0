#!/usr/bin/python3
# Expected to fail.
"""A checkout inserts a key that a cancellation has deleted and not yet committed. PostgreSQL waits, and the insert then succeeds.
In a sale the insert gets 23503: its foreign key does not find the order that the same transaction has just inserted. Breaks T1, C3 and P7.

The rehearsal still sees the deleted row, and takes the insert for a sure duplicate (judgeRows in router/deferral/rehearse_insert.go).
runDoomed (defer.go) then runs it for the sake of its error, without the deferred statements before it, and passes on whatever error comes.

CONTROL=1 sends no crowd, so no table is hot.
"""
from typing import Any

from crowd import SELL, STOCK, Client, heat, run
from rig import CONTROL, cluster, connect, plain, verdict

SCHEMA = STOCK + """CREATE TABLE orders (id int PRIMARY KEY);
    CREATE TABLE tickets (seat text PRIMARY KEY, order_id int NOT NULL REFERENCES orders);
    INSERT INTO orders VALUES (1); INSERT INTO tickets VALUES ('A1', 1)"""


def play(dsn: str) -> list[Any]:
    canceller, buyer = Client(dsn), Client(dsn)
    for sql in ("BEGIN", "DELETE FROM tickets WHERE seat = 'A1'"):
        canceller(sql).result()
    answers = [buyer(sql).result() for sql in ("BEGIN", SELL, "INSERT INTO orders VALUES (2)")]
    booking = buyer("INSERT INTO tickets VALUES ('A1', 2)", patience=2)
    canceller("COMMIT").result()
    return [*answers, booking.result(), buyer("COMMIT").result(), *run(dsn, ["TABLE tickets"])]


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    expected = play(reference)
    if not CONTROL:
        heat(router)
    got = play(router)
    verdict(got == expected or "ERROR 40001" in got, f"expected {expected}, got {got}")
