#!/usr/bin/python3
"""A router makes a borrower's likely next trips ahead of its statement. One that then does otherwise, or takes its time, gets one PostgreSQL's answers and holds up nobody."""
import random
import re
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import psycopg
from loans import SCHEMA, TAKE, until
from rig import answer, cluster, connect, verdict

PLACE = "INSERT INTO sales VALUES (1, {}, {})"


def guesses(used: str) -> int:
    page = urllib.request.urlopen(f"http://{http}/metrics").read().decode()
    return sum(map(int, re.findall(rf'^cleave_hot_ahead_total{{used="{used}"}} (\S+)$', page, re.M)))


def begin(conn: psycopg.Connection, second: int) -> None:
    for sql in ("BEGIN", f"INSERT INTO baskets VALUES ({second})", TAKE.format(0)):
        conn.execute(sql)


def shop(_: int) -> None:
    with connect(router) as conn:
        for _ in range(20):
            second = random.randrange(1, 15)
            begin(conn, second)
            if (shown := answer(conn, TAKE.format(second))) != "ERROR 40001":
                answer(conn, PLACE.format(second, shown[0][0]))
            answer(conn, "COMMIT")


def leaves_the_row() -> bool:
    begin(client, 18)
    return [answer(other, sql) for sql in ("BEGIN", "SET LOCAL lock_timeout = '20s'", TAKE.format(18), "ROLLBACK")][2] == [(1,)]


def takes_another_row() -> bool:
    begin(client, 1)
    return answer(client, TAKE.format(18)) == [(1,)]


def finds_the_row_changed() -> bool:
    begin(client, 19)
    direct.execute("SELECT pg_sleep(0.05)")
    return answer(direct, TAKE.format(19) + " + 1") == answer(client, TAKE.format(19))


def finds_its_key_taken() -> bool:
    begin(client, 20)
    client.execute(TAKE.format(20))
    direct.execute("SELECT pg_sleep(0.05); " + PLACE.format(20, 1))
    got = answer(client, PLACE.format(20, 1))
    client.execute("ROLLBACK")
    direct.execute("DELETE FROM sales WHERE product = 20")
    return got == "ERROR 23505"


def is_guessed_wrong() -> bool:
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(shop, range(6)))
    before = guesses("false")
    if not case():
        wrong.append(case.__name__)
    client.execute("ROLLBACK")
    return guesses("false") > before


with cluster("shared", nodes=1, routers=1) as c:
    router, http, wrong = c.routers()[0], c.status()["routers"][0]["http"], []
    client, other, direct = connect(router), connect(router), connect(c.primary("shared")["dsn"])
    client.execute(SCHEMA + "; ALTER TABLE sales ADD FOREIGN KEY (product) REFERENCES stock; CREATE TABLE baskets (product int)")
    for case in (leaves_the_row, takes_another_row, finds_the_row_changed, finds_its_key_taken):
        until(is_guessed_wrong, "nothing was guessed")
    verdict(not wrong, f"these went otherwise: {wrong}")
