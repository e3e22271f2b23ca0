#!/usr/bin/python3
"""An INSERT ... SELECT that reads another store commits no row made of two moments, and gets no false error, if its table's default, rule
or view reads a table (P4). It may be refused, but not under REPEATABLE READ. CONTROL=1 runs the same against one PostgreSQL.
"""
import threading
import time

import psycopg
from pair import pair
from rig import CONTROL, answer, connect, verdict

SCHEMA = """CREATE TABLE rates (id int PRIMARY KEY, version int); INSERT INTO rates VALUES (1, 0);
CREATE TABLE a_prices (id int PRIMARY KEY, version int); INSERT INTO a_prices VALUES (1, 0);
CREATE FUNCTION rate() RETURNS int LANGUAGE sql STABLE AS 'SELECT version FROM rates';
CREATE TABLE quotes (how text, price int, rate int DEFAULT rate());
CREATE TABLE requests (price int);
CREATE RULE quote AS ON INSERT TO requests DO ALSO INSERT INTO quotes SELECT 'rule', NEW.price, version FROM rates;
CREATE VIEW current_requests AS SELECT * FROM quotes WHERE price = (SELECT version FROM rates) WITH CHECK OPTION"""
WRITES = ("INSERT INTO quotes (how, price) SELECT 'default', version FROM a_prices", "INSERT INTO requests SELECT version FROM a_prices",
          "INSERT INTO current_requests SELECT 'view', version, version FROM a_prices")


def publish(dsn, stop):
    with connect(dsn) as conn:
        while not stop.is_set():
            conn.execute("BEGIN; UPDATE rates SET version = version + 1; UPDATE a_prices SET version = version + 1; COMMIT")


with pair(SCHEMA, s2="") as p:
    conn, stop, false_errors = p.theirs if CONTROL else p.ours, threading.Event(), 0
    publisher = threading.Thread(target=publish, args=(p.dsns[CONTROL], stop))
    publisher.start()
    until = time.time() + 4
    while time.time() < until:
        for sql in WRITES:
            try:
                conn.execute(sql)
            except psycopg.Error as error:
                false_errors += error.sqlstate not in ("0A000", "40001")
    stop.set()
    publisher.join()
    for sql in WRITES:
        conn.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {sql}; COMMIT")
    conn.execute("INSERT INTO quotes (how, price, rate) SELECT 'no default', version, version FROM a_prices")
    conn.execute("""CREATE TABLE spared (id int CHECK (id >= rate() * 0), v int DEFAULT rate());
        CREATE RULE keep AS ON UPDATE TO spared WHERE old.v > rate() DO INSTEAD NOTHING""")
    conn.execute("DELETE FROM spared USING a_prices p WHERE p.id = spared.id")  # none of these runs what reads
    conn.execute("ALTER TABLE spared DROP CONSTRAINT spared_id_check")
    conn.execute("INSERT INTO spared SELECT id, version FROM a_prices; INSERT INTO spared TABLE a_prices")
    conn.execute("ALTER TABLE spared ADD w int DEFAULT rate()")
    if not CONTROL and answer(conn, "INSERT INTO spared SELECT p.* FROM a_prices p") != "ERROR 0A000":
        verdict(False, "a star that leaves a column to its default was not refused")
    counts = conn.execute("SELECT how, count(*) FILTER (WHERE price <> rate), count(*) FROM quotes GROUP BY 1 ORDER BY 1").fetchall()
    verdict(not false_errors and not any(torn for _, torn, _ in counts), f"expected no quote of two versions; (how, torn, all): {counts}; false errors: {false_errors}")
