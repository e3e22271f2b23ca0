#!/usr/bin/python3
"""A join between stores shows no half of a transaction if a STABLE function that reads a table is called as a computed column, or by a
cast (P4). It may be refused. CONTROL=1 calls it by name.
"""
import threading
import time

import psycopg
from pair import pair
from rig import CONTROL, connect, verdict

SCHEMA = """CREATE TABLE accounts (id int PRIMARY KEY, note text); INSERT INTO accounts VALUES (1);
CREATE TABLE ledger (id int PRIMARY KEY, n int); INSERT INTO ledger VALUES (1, 0);
CREATE TABLE a_totals (id int PRIMARY KEY, n int); INSERT INTO a_totals VALUES (1, 0);
CREATE FUNCTION balance(a accounts) RETURNS int LANGUAGE sql STABLE AS 'SELECT n FROM ledger WHERE id = a.id';
CREATE CAST (accounts AS int) WITH FUNCTION balance(accounts)"""
CALLS = ["balance(a)"] if CONTROL else ["a.balance", "a::int"]


def write(dsn, stop):
    with connect(dsn) as conn:
        while not stop.is_set():
            conn.execute("BEGIN; UPDATE ledger SET n = n + 1; UPDATE a_totals SET n = n + 1; COMMIT")


with pair(SCHEMA, s2="") as p:
    p.both("""CREATE TYPE mood AS ENUM ('calm'); CREATE FUNCTION label(mood) RETURNS text LANGUAGE sql STABLE AS 'SELECT note FROM accounts';
        CREATE CAST (mood AS text) WITH FUNCTION label(mood)""")
    p.both("BEGIN; SELECT t.n::text FROM accounts JOIN a_totals t USING (id); COMMIT")  # which is neither cast
    stop, torn = threading.Event(), {}
    writer = threading.Thread(target=write, args=(p.dsns[0], stop))
    writer.start()
    for call in CALLS:
        for begin, end in (("", ""), ("BEGIN", "COMMIT")):
            answers, until = [], time.time() + 2.5
            while time.time() < until:
                p.ours.execute(begin)
                try:
                    answers += p.ours.execute(f"SELECT {call} - t.n FROM accounts a JOIN a_totals t USING (id) WHERE id = 1").fetchone()
                except psycopg.Error as error:
                    answers.append(error.sqlstate)
                p.ours.execute(end)
            wrong = sum(isinstance(a, int) and a != 0 for a in answers)
            print(f"{call} {begin}: {wrong} of {len(answers)} are torn; errors: { {a for a in answers if isinstance(a, str)} }", flush=True)
            if wrong:
                torn[f"{call} {begin}".strip()] = wrong
    stop.set()
    writer.join()
    verdict(not torn, f"expected the ledger to equal the total in every answer; torn: {torn}")
