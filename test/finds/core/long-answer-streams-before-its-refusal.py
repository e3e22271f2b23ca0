#!/usr/bin/python3
"""A client that reads rows and notices as they come is sent nothing of a statement that a later check refuses. One that passes
its checks gives its whole answer, however long. CONTROL=1 leaves the sequence in the first store, and the view as it is.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict


def shown(*statements: str) -> tuple[list[int], str | None]:
    """The numbers that the last statement shows, and its error."""
    conn, numbers = connect(dsn), []
    conn.add_notice_handler(lambda notice: numbers.append(int(notice.message_primary)))
    try:
        for sql in statements[:-1]:
            conn.execute(sql)
        if statements[-1].startswith("COPY"):
            with conn.cursor().copy(statements[-1]) as copy:
                numbers.extend(int(row[0]) for row in copy.rows())
        else:
            numbers.extend(row[0] for row in conn.cursor().stream(statements[-1]))
    except psycopg.Error as error:
        return numbers, error.sqlstate
    finally:
        conn.close()
    return numbers, None


def query(rows: int, tell: bool = False) -> str:
    return f"SELECT run(1, {tell}), repeat('x', 10000) FROM generate_series(1, {rows})"


with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(1) as pool:
    dsn = c.routers()[0]
    db = connect(dsn)
    db.execute("""CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY); SELECT setval('orders_id_seq', 7);
        CREATE SEQUENCE local START 7; CREATE VIEW drawn AS SELECT 7::bigint AS id;
        CREATE TABLE texts (id int, body text);
        INSERT INTO texts VALUES (1, $$SELECT pg_sequence_last_value('orders_id_seq')$$), (2, 'SELECT 0');
        CREATE FUNCTION run(which int, tell boolean) RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE
            n bigint;
        BEGIN
            EXECUTE (SELECT body FROM texts WHERE id = which) INTO n;
            IF tell THEN
                RAISE NOTICE '%', n;
            END IF;
            RETURN n;
        END $$""")
    c.split("g", "other" if CONTROL else "orders", "s1")
    ways = {
        "a short answer": [query(1)],
        "a long one": [query(1000)],
        "a notice": [query(1, tell=True)],
        "a cursor": ["BEGIN", f"DECLARE c CURSOR FOR {query(100)}", "FETCH ALL c"],
        "COPY": [f"COPY ({query(100)}) TO STDOUT"],
    }
    got = {name: shown(*statements) for name, statements in ways.items()}
    whole = shown("SELECT run(2, false) + n, repeat('x', 10000) FROM generate_series(1, 1000) n") == (list(range(1, 1001)), None)

    # A migration gives a waiting query a call of lastval, whose value is in another store.
    db.execute("BEGIN")
    db.execute(f"CREATE OR REPLACE VIEW drawn AS SELECT {'8::bigint' if CONTROL else 'lastval()'} - 1 AS id")
    overtaken = pool.submit(shown, "BEGIN", "SELECT nextval('local')", "INSERT INTO orders DEFAULT VALUES",
                            "SELECT id, repeat('x', 10000) FROM drawn, generate_series(1, 100)")
    first = connect(c.primary("shared")["dsn"])
    while not overtaken.done() and not first.execute("SELECT count(*) FROM pg_locks WHERE relation = 'drawn'::regclass AND NOT granted").fetchone()[0]:
        time.sleep(0.05)
    db.execute("COMMIT")
    got["a new view"] = overtaken.result()

    got = {name: (set(numbers), error) for name, (numbers, error) in got.items()}
    verdict(whole and all(result in (({7}, None), (set(), "0A000"), (set(), "40001")) for result in got.values()),
            f"expected 7 or only an error: {got}; an innocent answer was {'whole' if whole else 'not whole'}")
