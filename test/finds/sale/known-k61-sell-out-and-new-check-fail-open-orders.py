#!/usr/bin/python3
# Judges time.
"""An order that was told "UPDATE 1" is placed although others want the last seats, or a check is added that its rows pass.

In the control nothing sells out and no check is added.
"""
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

sys.dont_write_bytecode = True
import psycopg
from sale import CONTROL, SCHEMA, Load, answer, checkout, cluster, connect, open_box_office, plain, ticks, verdict

TAKE = "UPDATE seats SET free = free - 1 WHERE show = %s AND free > 0"


def book(conn: psycopg.Connection, show: int, think: Callable[[], Any]) -> str:
    try:
        conn.execute("BEGIN")
        booking = conn.execute("INSERT INTO bookings (fan) VALUES (1) RETURNING id").fetchone()[0]
        if conn.execute(TAKE, [show]).rowcount == 0:
            conn.execute("ROLLBACK")
            return "sold out"
        think()
        conn.execute("INSERT INTO payments VALUES (%s, 40)", [booking])
        conn.execute("COMMIT")
        return "placed"
    except psycopg.Error as error:
        conn.execute("ROLLBACK")
        return f"ERROR {error.sqlstate}"


def beside(dsns: list[str], show: int, other: Callable[[], Any]) -> str:
    """One order takes a second to pay. Meanwhile something else happens."""
    Load(dsns, [(checkout("\\sleep 5 ms"), 1)], 0, 16, 2).result()  # the table is now hot
    thread = threading.Thread(target=other)
    outcome = book(connect(dsns[0]), show, lambda: (thread.start(), time.sleep(1)))
    thread.join()
    return outcome


def sell_out(dsns: list[str]) -> str:
    rival = connect(dsns[-1])
    rival.execute("INSERT INTO seats VALUES (201, %s)", [1000 if CONTROL else 10])
    return beside(dsns, 201, lambda: [book(rival, 201, lambda: None) for _ in range(10)])


def new_check(dsns: list[str]) -> str:
    admin = connect(dsns[-1])
    return beside(dsns, 1, lambda: CONTROL or answer(admin, "ALTER TABLE bookings ADD CHECK (fan >= 0)"))


def small_sale(dsns: list[str]) -> dict[str, int]:
    """24 clients make 1,200 orders for 20 shows of 30 seats, one show after another. Paying takes 10 ms, and 100 ms for one client in six."""
    connect(dsns[0]).execute("INSERT INTO seats SELECT n, %s FROM generate_series(301, 320) n", [100000 if CONTROL else 30])
    shows = iter([show for show in range(301, 321) for _ in range(60)])

    def fan(n: int) -> list[str]:
        with connect(dsns[n % len(dsns)]) as conn:
            return [book(conn, show, lambda: time.sleep(0.1 if n % 12 < 2 else 0.01)) for show in shows]
    with ThreadPoolExecutor(24) as pool:
        return dict(sorted(Counter(outcome for outcomes in pool.map(fan, range(24)) for outcome in outcomes).items()))


with cluster("shared,s1,s2", nodes=1) as c, plain() as reference:
    open_box_office(c)
    connect(reference).execute(SCHEMA)
    wrong, start = [], ticks()
    for case in (sell_out, new_check, small_sale):
        expected, got = case([reference]), case(c.routers())
        print(f"{case.__name__}: expected {expected}, got {got}", flush=True)
        if got != expected:
            wrong.append(case.__name__)
    idle, total = (b - a for a, b in zip(start, ticks()))
    verdict(not wrong, f"these differ from one PostgreSQL: {wrong}; cores {100 - 100 * idle // total}% busy")
