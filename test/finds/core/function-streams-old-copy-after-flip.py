#!/usr/bin/python3
"""A client that reads rows and notices as they come is sent nothing that a function has read in a table's old copy (P4), whether
its answer is long or short, and comes by a query, dynamic SQL, a cursor or COPY. CONTROL=1 leaves the flip out.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

FUNCTION = """CREATE FUNCTION {name}(gate text, tell boolean) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE
        price int;
    BEGIN
        {read};
        WHILE pg_stat_file(gate, true) IS NOT DISTINCT FROM NULL LOOP
            PERFORM pg_sleep(0.05);
        END LOOP;
        {read};
        IF tell THEN
            RAISE NOTICE '%', price;
        END IF;
        RETURN price;
    END $$"""


def shown(*statements: str) -> tuple[set[int], str | None]:
    """The prices that the last statement shows, and its error."""
    conn, prices = connect(dsn), set()
    conn.add_notice_handler(lambda notice: prices.add(int(notice.message_primary)))
    try:
        for sql in statements[:-1]:
            conn.execute(sql)
        if statements[-1].startswith("COPY"):
            with conn.cursor().copy(statements[-1]) as copy:
                for row in copy.rows():
                    prices.add(int(row[0]))
        else:
            for row in conn.cursor().stream(statements[-1]):
                prices.add(row[0])
    except psycopg.Error as error:
        return prices, error.sqlstate
    return prices, None


with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(8) as pool:
    dsn = c.routers()[0]
    db = connect(dsn)
    db.execute("""CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 100);
        CREATE FUNCTION price() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT cents FROM prices WHERE id = 1); END $$""")
    db.execute(FUNCTION.format(name="plainly", read="price := price()"))
    db.execute(FUNCTION.format(name="hiddenly", read="EXECUTE reverse(')(ecirp TCELES') INTO price"))
    db.execute(FUNCTION.format(name="innocently", read="EXECUTE reverse('002 TCELES') INTO price"))
    c("group", "create", "g", "--owner", "g", "--tables", "prices")
    c("move", "g", "--to", "s1")
    gate = c.dir.parent / "gate"  # a file, since any new lock would make a backend drop its plans

    def query(function: str, rows: int, tell: bool = False) -> str:
        return f"SELECT {function}('{gate}', {tell}), repeat('x', 1000) FROM generate_series(1, {rows})"

    ways = {
        "a long answer": [query("plainly", 1000)],
        "a short one": ["BEGIN", f"DECLARE c CURSOR FOR {query('plainly', 2)}", "FETCH ALL c"],
        "a notice": [query("plainly", 1, tell=True)],
        "dynamic SQL": [query("hiddenly", 1000)],
        "a cursor": ["BEGIN", f"DECLARE c CURSOR FOR {query('plainly', 1000)}", "FETCH ALL c"],
        "COPY": [f"COPY ({query('plainly', 1000)}) TO STDOUT"],
        "innocent dynamic SQL": ["BEGIN", "SELECT count(*) FROM pg_class", query("innocently", 1000)],
    }
    running = {name: pool.submit(shown, *statements) for name, statements in ways.items()}
    try:
        while db.execute("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'").fetchone()[0] < len(ways):
            assert not any(job.done() for job in running.values())
            time.sleep(0.1)
        if not CONTROL:
            c("flip", "g")
        db.execute("UPDATE prices SET cents = 200")
    finally:
        gate.touch()
    got = {name: job.result() for name, job in running.items()}
    right = ({200}, None), (set(), "40001"), (set(), "0A000")  # the last is for dynamic SQL that runs again, and finds its table gone
    verdict(got["innocent dynamic SQL"] == ({200}, None) and all(result in right for result in got.values()),
            f"after the price of 200 was acknowledged: {got}")
