#!/usr/bin/python3
"""A SERIALIZABLE transaction of one store's tables comes to another store by a snapshot, the catalog or a key, after a commit there.
It gives PostgreSQL's answer. Where that need could not be foreseen it may get 40001, but not when it is run again."""
from pair import pair
from rig import answer

BEGIN, READ = "BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT count(*) FROM a_plain"
SCHEMA = """CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE a_orders (customer int REFERENCES customers); CREATE TABLE a_plain (n int);
    CREATE TABLE a_events (writer bigint DEFAULT txid_current()); CREATE TABLE a_outbox (writer xid8); CREATE TABLE b_late (customer int);
    CREATE FUNCTION sees(id xid8) RETURNS boolean LANGUAGE sql AS 'SELECT pg_visible_in_snapshot(id, pg_current_snapshot())'"""
CUSTOMER, ORDER = "INSERT INTO customers VALUES ({n})", "INSERT INTO a_orders VALUES ({n})"
CASES = (  # its opening, another's commit, its last statement, and how often it may be run again
    (f"{BEGIN}; {READ}", CUSTOMER, "SELECT txid_visible_in_snapshot({id}, txid_current_snapshot())", 1),
    (f"{BEGIN} READ ONLY; TABLE a_plain", CUSTOMER, "SELECT sees('{id}')", 1),
    (f"{BEGIN} READ ONLY; TABLE a_events", CUSTOMER, "SELECT sees('{id}')", 0),
    (f"{BEGIN} READ ONLY; TABLE a_outbox", CUSTOMER, "SELECT sees('{id}')", 0),
    (f"{BEGIN} READ ONLY; SELECT 1 FROM a_plain", CUSTOMER, "SELECT count(*) FROM pg_class WHERE relname = 'customers'", 0),
    (f"{BEGIN} READ ONLY DEFERRABLE; SELECT 1 FROM a_plain", CUSTOMER, "SELECT count(*) FROM pg_class WHERE relname = 'customers'", 0),
    (f"{BEGIN}; SELECT 1 FROM b_late; CREATE TABLE own ()", CUSTOMER, "SELECT count(*) FROM pg_class WHERE relname = 'own'", 0),
    (f"{BEGIN}; SAVEPOINT a; SET transaction_read_only = on; SAVEPOINT b; TABLE a_orders; ROLLBACK TO a", CUSTOMER, ORDER, 0),
    (f"{BEGIN}; SAVEPOINT a; SET LOCAL transaction_read_only = on; TABLE a_orders; RELEASE a", CUSTOMER, ORDER, 0),
    (f"{BEGIN}; SAVEPOINT a; SET TRANSACTION READ ONLY; TABLE a_orders; RELEASE a", "SELECT", "INSERT INTO a_orders SELECT 1", 0),
    (f"{BEGIN}; TABLE b_late; ALTER TABLE b_late ADD FOREIGN KEY (customer) REFERENCES customers NOT VALID", "SELECT", "INSERT INTO b_late VALUES (1)", 1),
)

with pair(SCHEMA) as p:
    others, n = p.connect(), 0

    def play(side: int, opening: str, meanwhile: str, last: str) -> object:
        conn, other = (p.ours, p.theirs)[side], others[side]
        conn.execute(opening)
        with other.transaction():
            other.execute(meanwhile.format(n=n))
            its_id, = other.execute("SELECT txid_current()").fetchone()
        got = answer(conn, last.format(n=n, id=its_id))
        conn.execute("ROLLBACK")
        return got

    for *case, retries in CASES:
        for _ in range(1 + retries):
            n += 1
            got, expected = play(0, *case), play(1, *case)
            if got != "ERROR 40001":
                break
        p.judge(" / ".join(case), expected, got)

    for case in ((f"{BEGIN} READ ONLY; SELECT 2 FROM a_plain", "CREATE TABLE later ()", "SELECT count(*) FROM pg_class WHERE relname = 'later'"),
                 (f"{BEGIN}; SELECT 2, 2 FROM b_late", "ALTER TABLE b_late ADD FOREIGN KEY (customer) REFERENCES customers NOT VALID; INSERT INTO customers VALUES (0)",
                  "INSERT INTO b_late VALUES (0)"),
                 (f"{BEGIN} READ ONLY DEFERRABLE; SELECT 3, 3 FROM a_plain", "INSERT INTO customers VALUES (-1)", "SELECT sees('{id}')")):
        got, expected = play(0, *case), play(1, *case)
        if got not in ("ERROR 40001", "ERROR 0A000"):
            p.judge(" / ".join(case), expected, got)
    p.finish()
