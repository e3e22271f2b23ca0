#!/usr/bin/python3
"""An order that was told `UPDATE 1` is placed, also if the update that wants the rest is not deferred."""
import time

from crowd import STOCK, Client, compare, run

TAKE = "UPDATE stock SET qty = qty - {0} WHERE id = 1 AND qty >= {0}".format


def case(*others: str, pause: float = 0):
    def play(dsn: str) -> tuple:
        run(dsn, ["UPDATE stock SET qty = 1000 WHERE id = 1"])
        shopper, other = Client(dsn), Client(dsn)
        for sql in ("BEGIN", TAKE(1)):
            shopper(sql).result()
        time.sleep(pause)
        rest = [other(sql, 1) for sql in ("BEGIN", *others, "COMMIT")]
        return shopper("COMMIT").result(), rest[-2].result(), rest[-1].result()
    return play


compare(STOCK, {
    "the fixed form": case(TAKE(1000)),
    "RETURNING": case(TAKE(1000) + " RETURNING qty"),
    "12 s later": case(TAKE(1000), pause=12),
}, defers=True)
