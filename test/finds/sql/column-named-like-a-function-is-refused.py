#!/usr/bin/python3
"""row.name is a column if the row has one, although a function of that name takes another table's rows and reads a table."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE customer (id int PRIMARY KEY); INSERT INTO customer VALUES (1), (2);
    CREATE TABLE payment (customer int, cents int); INSERT INTO payment VALUES (1, 5), (1, 6);
    CREATE TABLE orders (id int PRIMARY KEY, customer int, total int); INSERT INTO orders VALUES (1, 1, 30), (2, 2, 40);
    CREATE FUNCTION total(c customer) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(cents) FROM payment p WHERE p.customer = c.id';
    CREATE FUNCTION round_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.total := NEW.total + 1; RETURN NEW; END';
    CREATE TRIGGER round_up BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION round_up()"""
JOIN = "JOIN customer c ON c.id = o.customer ORDER BY 1"
COLUMNS = [
    f"SELECT o.total FROM orders o {JOIN}",
    "SELECT orders.total FROM orders ORDER BY 1",
    f"SELECT o.total FROM (SELECT customer, sum(total) AS total FROM orders GROUP BY 1) o {JOIN}",
    f"WITH w (total, customer) AS (SELECT id, customer FROM orders) SELECT o.total FROM w o {JOIN}",
    "UPDATE orders o SET total = o.total * 2 FROM customer c WHERE c.id = o.customer AND c.id = 1 RETURNING o.total",
    "INSERT INTO orders VALUES (2, 2, 7) ON CONFLICT (id) DO UPDATE SET total = excluded.total RETURNING total",
    "SELECT c.total FROM customer c ORDER BY id"]
CALLS = [  # which cannot see the moment that the other store is read at
    f"SELECT c.total FROM orders o {JOIN}",
    "SELECT (SELECT o.total FROM customer o WHERE id = 1) FROM orders o"]


def in_block(conn, sql: str) -> object:
    with conn.transaction(force_rollback=True):
        return answer(conn, sql)


with cluster(nodes=1, routers=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    for conn in (ours, theirs):
        conn.execute(SCHEMA)
    c.split("g", "orders", "s1")
    pairs = [(sql, in_block(ours, sql), in_block(theirs, sql)) for sql in COLUMNS] + [(sql, in_block(ours, sql), "ERROR 0A000") for sql in CALLS]
    wrong = [f"{sql}: expected {expected}, got {got}" for sql, got, expected in pairs if got != expected]
    verdict(not wrong, "\n".join(wrong) or f"{len(pairs)} statements")
