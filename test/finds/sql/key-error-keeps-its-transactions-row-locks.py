#!/usr/bin/python3
"""A transaction updates a row under a savepoint, and then gets 23503 from a foreign key between stores. PostgreSQL frees that row at the error.
Through a router it stays locked until the client's ROLLBACK TO, so other writers wait for as long as that client takes, or get 55P03.

Breaks P7 (PostgreSQL's own errors and actions). The same goes for an error in another store, a refusal, and a timeout. CONTROL=1 fails by a division by zero."""
from pair import pair
from rig import CONTROL, answer

with pair("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE a_orders (customer int REFERENCES customers); CREATE TABLE a_stock (n int); INSERT INTO a_stock VALUES (9)", s2="") as p:
    others = p.connect()
    for begin in "BEGIN", "BEGIN; SAVEPOINT s":
        results = []
        for conn, other in zip((p.ours, p.theirs), others):
            conn.execute(f"{begin}; UPDATE a_stock SET n = n - 1")
            other.execute("SET lock_timeout = '2s'")
            results.append((answer(conn, f"INSERT INTO a_orders SELECT 1 / {'(n - n)' if CONTROL else 'n'} FROM a_stock"), answer(other, "UPDATE a_stock SET n = n + 1")))
            conn.execute("ROLLBACK")
        p.judge(f"an error after {begin}, and another's update", results[1], results[0])
    p.both("CREATE TABLE tally (n int); INSERT INTO tally VALUES (0); CREATE TABLE a_kept (n int); INSERT INTO a_kept VALUES (0)")
    for failing in ("SELECT 1 / (n - n) FROM tally", "SELECT 1 / (n - n) FROM a_stock", "SELECT 1 / (t.n - s.n + s.n - t.n) FROM tally t, a_stock s", "SELEC", "RELEASE nothing",
                    "INSERT INTO a_orders VALUES (1)", "SET LOCAL statement_timeout = 500; SELECT pg_sleep(20)"):
        results = []
        for conn, other in zip((p.ours, p.theirs), others):
            conn.execute("BEGIN; SAVEPOINT outer_one; UPDATE a_kept SET n = n + 1; SAVEPOINT s; UPDATE a_stock SET n = n - 1; UPDATE tally SET n = n + 1; SAVEPOINT gone; RELEASE gone")
            got = [answer(conn, failing), answer(conn, "SELECT 1")] + [answer(other, f"SELECT n FROM {table} FOR UPDATE NOWAIT") for table in ("a_stock", "tally", "a_kept")]
            conn.execute("ROLLBACK TO s; UPDATE tally SET n = n + 10; COMMIT")
            results.append(got + [answer(other, "SELECT * FROM a_stock, tally, a_kept")])
        p.judge(failing, results[1], results[0])
    p.finish()
