#!/usr/bin/python3
"""While a migration renames a table (or its key's column), writes to the OTHER table of a foreign key between stores wait, and then fail with 42P01 or 42703
for a name that they never used. On PostgreSQL they succeed. Under load, a DROP TABLE of a detached partition did the same to deletes of the parent.

Promise: Q9 and Q13 (a key between stores acts as PostgreSQL's, also through schema changes), E10; it is no 40001, so no application retries it.
Cause: the functions of 52_key_templates.sql (key_N_probe, key_N_exclude) spell the table and its columns. One that is already running waits in
LOCK ONLY {parent} or {child}, and goes on with its old body after the migration has replaced it. The router passes that error on.
CONTROL=1 rolls the migration back."""
import threading
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

CASES = [("ALTER TABLE customers RENAME id TO customer_id", "INSERT INTO orders VALUES (2)"),
         ("ALTER TABLE orders RENAME TO purchases", "DELETE FROM customers WHERE name = 'a'"),
         ("ALTER TABLE customers RENAME TO clients", f"INSERT INTO {'orders' if CONTROL else 'purchases'} VALUES (2)")]


def beside(dsn, ddl, write):
    migration, app = connect(dsn), connect(dsn)
    migration.execute("BEGIN; " + ddl)
    end = threading.Timer(0.4, migration.execute, ["ROLLBACK" if CONTROL else "COMMIT"])
    end.start()
    got = answer(app, write)
    end.join()
    return got


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    both = c.routers()[0], reference
    for dsn in both:
        connect(dsn).execute("""CREATE TABLE customers (id int PRIMARY KEY, name text); INSERT INTO customers VALUES (1, 'a'), (2, 'b');
            CREATE TABLE orders (customer int REFERENCES customers ON DELETE CASCADE); INSERT INTO orders VALUES (1)""")
    c.split("g", "orders", "s1")
    got, expected = ([beside(dsn, *case) for case in CASES] for dsn in both)
    verdict(got == expected, f"expected {expected}, got {got}")
