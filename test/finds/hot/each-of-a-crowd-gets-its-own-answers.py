#!/usr/bin/python3
"""Orders whose statements share an execution, or copy another's, each get their own rows and errors, and are shown no id that is taken."""
import random
import re
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
from crowd import SELL, STOCK
from rig import cluster, connect, verdict
from turns import until

CROWD, TAKEN_EVERY = 32, 5000
SCHEMA = STOCK + f"""UPDATE stock SET qty = 1e9; CREATE DOMAIN amount AS int NOT NULL CHECK (VALUE > 0); CREATE SEQUENCE refs;
    CREATE TABLE buyers AS SELECT generate_series(1, 9) AS id; ALTER TABLE buyers ADD PRIMARY KEY (id);
    CREATE TABLE orders (id serial PRIMARY KEY, ref bigint UNIQUE, buyer int REFERENCES buyers, total amount, token uuid DEFAULT gen_random_uuid());
    CREATE TABLE stamps (token uuid DEFAULT gen_random_uuid()); INSERT INTO orders VALUES (0, 0, 1, 1);
    CREATE TABLE bills (id serial PRIMARY KEY, "order" int, n smallint, terms text DEFAULT 'net');
    INSERT INTO bills (id) SELECT {TAKEN_EVERY} * n + 150 FROM generate_series(0, 99) n"""
ORDER = "INSERT INTO orders (ref, buyer, total) VALUES (%s, %s, %s) RETURNING id, ref, buyer, total, token"
BILLS = 'INSERT INTO bills ("order", n) VALUES (%s, %s), (%s, 0) RETURNING *'


def counted(name: str) -> int:
    page = urllib.request.urlopen(f"http://{http}/metrics").read().decode()
    return int(re.findall(rf"^cleave_hot_{name}_total (\S+)$", page, re.M)[0])


def order(conn: psycopg.Connection, binary: bool, fault: str) -> None:
    def rows(sql: str, *values: object) -> list[tuple[Any, ...]]:
        return conn.execute(sql, [str(value) for value in values], binary=binary).fetchall()

    early = random.random() < 0.5
    ref = rows("SELECT nextval('refs')")[0][0] if early else 0
    try:
        with conn.transaction():
            ref = ref or rows("SELECT nextval('refs')")[0][0]
            sent = (0 if fault == "23505" else ref, 10 if fault == "23503" else 1 + ref % 9, {"23514": 0, "22P02": "many"}.get(fault, ref))
            told = rows(ORDER, *sent)
            assert not fault and told[0][1:4] == sent, f"{sent} gave {told}"
            told += rows("INSERT INTO stamps DEFAULT VALUES RETURNING token")
            conn.execute(SELL)
            bills = rows(BILLS, told[0][0], ref % 1000, told[0][0])
            assert [bill[1:] for bill in bills] == [(told[0][0], n, "net") for n in (ref % 1000, 0)], f"order {told} has bills {bills}"
            assert all(bill[0] % TAKEN_EVERY != 150 for bill in bills), f"an id of {bills} was taken"
        placed.extend(told + bills)
    except psycopg.Error as error:
        assert error.sqlstate in ([fault] if fault else ["40001", "23505"]), f"{error} in place of {fault}"
    refs.append(ref)


def shop(n: int) -> None:
    try:
        order(shoppers[n], n % 3 == 0, random.choice([""] * 40 + ["23505", "23503", "23514", "22P02"]))
    except (AssertionError, psycopg.Error) as error:
        wrong.append(error)


def draw(conn: psycopg.Connection) -> set[object]:
    return {conn.execute(f"SELECT {call}").fetchone() for call in ("nextval('refs')", "currval('refs')", "lastval()")}


def wave() -> bool:
    list(threads.map(shop, range(CROWD)))
    return bool(wrong) or min(counted("joint_rehearsals"), counted("echoes"), len(placed) // 8) > 100


with cluster(nodes=1, routers=1) as c, ThreadPoolExecutor(CROWD) as threads:
    router, http = c.routers()[0], c.status()["routers"][0]["http"]
    db = connect(router)
    db.execute(SCHEMA)
    c.split("billing", "bills", "s1")
    placed, refs, wrong, shoppers = [], [], [], [connect(router) for _ in range(CROWD)]
    until(wave, "the crowd has shared too little")
    list(threads.map(lambda conn: [conn.execute(sql) for sql in ("BEGIN", "INSERT INTO stamps DEFAULT VALUES RETURNING token")], shoppers))
    drawn = draw(db)
    stored = [row for table in ("orders WHERE id > 0", "stamps", "bills WHERE n IS NOT NULL") for row in db.execute(f"SELECT * FROM {table}")]
    verdict(not wrong and len(drawn) == 1 and len(set(refs)) == len(refs) and len(set(placed)) == len(stored) and set(placed) == set(stored),
            f"{len(placed)} rows were shown and {len(stored)} stored; a draw gave {drawn}; {wrong[:3]}")
