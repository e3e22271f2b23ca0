#!/usr/bin/python3
"""A migration fails the open orders that have deferred an insert into its table, and they are to get 40001. One whose client then pipelines
UPDATE ... RETURNING and a query, as a batch of pgx does, gets 25P02 instead, with no earlier error. No retry loop runs that again.
The control sends those two statements one at a time.

Promise: a transaction whose early answer turns out false gets 40001.
Cause: the query makes the deferred statements run, and the insert's check fails before the update's hole is filled. session.fail
(router/front/session.go) then calls FillHoles, which sends them again to the store that has failed, and prefers that error.
"""
import psycopg
from crowd import FILLER, SELL, STOCK, heat
from rig import CONTROL, cluster, connect, verdict

LAST = (FILLER + " RETURNING qty", "SELECT count(*) FROM lines")


def order(dsn: str, number: int) -> str:
    """The first error's code, or none."""
    heat(dsn)
    with connect(dsn) as conn:
        try:
            for sql in ("BEGIN", SELL, f"INSERT INTO lines (id) VALUES ({number})"):
                conn.execute(sql)
            connect(dsn, options="-c lock_timeout=10s").execute(f"ALTER TABLE lines ADD note{number} text")
        except psycopg.errors.LockNotAvailable:  # the insert was not deferred
            return "none"
        try:
            if CONTROL:
                for sql in LAST:
                    conn.execute(sql)
            else:
                with conn.pipeline():
                    for sql in LAST:
                        conn.execute(sql)
            conn.execute("COMMIT")
        except psycopg.Error as error:
            conn.close()
            return str(error.sqlstate)
    return "none"


with cluster(nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(STOCK + "CREATE TABLE lines (id int)")
    c.split("orders", "lines", "s1")
    codes = [order(router, number) for number in range(4)]
    assert set(codes) != {"none"}, "no order was failed by its migration"
    verdict(set(codes) <= {"40001", "none"}, f"the orders' first errors were {codes}")
