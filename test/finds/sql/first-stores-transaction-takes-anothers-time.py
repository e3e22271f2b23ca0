#!/usr/bin/python3
"""A moved table has CURRENT_DATE in a trigger's WHEN. A transaction that uses only the first store keeps that store's time,
which it needs to copy into a table with DEFAULT CURRENT_TIMESTAMP. CONTROL=1 writes now().
"""
import psycopg
from pair import pair
from rig import CONTROL


def load(conn):
    for _ in range(40):  # the router guesses the first store for a new kind's first 32
        conn.execute("BEGIN; UPDATE jobs SET at = now(); COMMIT")
    conn.execute("BEGIN; UPDATE jobs SET at = now()")
    try:
        with conn.cursor().copy("COPY jobs (id) FROM STDIN") as copy:
            copy.write("2\n")
    except psycopg.Error as error:
        return error.sqlstate


with pair(f"""CREATE TABLE jobs (id int PRIMARY KEY, at timestamptz DEFAULT CURRENT_TIMESTAMP); CREATE TABLE a_t (id int PRIMARY KEY, due date);
    CREATE FUNCTION nop() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER late BEFORE INSERT ON a_t FOR EACH ROW WHEN (NEW.due < {'now()' if CONTROL else 'CURRENT_DATE'}) EXECUTE FUNCTION nop()""", s2="") as p:
    p.both("TABLE a_t")
    p.judge("the load", load(p.theirs), load(p.ours))
    p.finish()
