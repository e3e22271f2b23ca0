#!/usr/bin/python3
"""A checkout reads its customer, and then inserts an order whose trigger reads that customer again by dynamic SQL. `check` passes, and after the flip
every checkout fails.
The transaction has the parent's ACCESS SHARE lock already, so only the number of scans tells that read from the foreign key's.
CONTROL=1 leaves the first read out."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE customers (id int PRIMARY KEY, country text); INSERT INTO customers VALUES (1, 'FR');
        CREATE TABLE orders (customer int REFERENCES customers, country text);
        CREATE FUNCTION inherit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            EXECUTE format('SELECT country FROM %I WHERE id = $1', TG_ARGV[0]) INTO NEW.country USING NEW.customer; RETURN NEW; END $$;
        CREATE TRIGGER inherit BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION inherit('customers')""")

    def checkout():
        first = "SELECT 1" if CONTROL else "SELECT 1 FROM customers WHERE id = 1"
        return [answer(conn, sql) for sql in ("BEGIN", first, "INSERT INTO orders VALUES (1)", "COMMIT")]

    before = [checkout() for _ in range(10)][-1]
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    time.sleep(6)
    for step in ("move", "orders", "--to", "s1"), ("check", "orders", "--to", "s1"), ("flip", "orders"):
        if (done := c(*step, check=False)).returncode:
            verdict("dynamic SQL" in done.stdout + done.stderr, f"{step[0]} stops with {(done.stdout + done.stderr)[-400:]!r}")
    after = checkout()
    verdict(after == before, f"expected {before} or a blocked flip, got {after}")
