#!/usr/bin/python3
# Expected to fail.
"""While one transaction that has run DDL is open, such as a long CREATE INDEX or CREATE TABLE AS, all other DDL waits for it, also on another
team's table in another store. So does an INSERT whose trigger makes the next partition. On one PostgreSQL neither waits.

Promise: T1 and B1 (separately owned stores); the documents say only that a flip waits for open DDL.
Cause: all DDL updates the one row of cleave.catalog, in every store. CONTROL=1 commits the first transaction.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE log (day int);
    CREATE FUNCTION route() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE format('CREATE TABLE IF NOT EXISTS log_%s () INHERITS (log)', new.day);
        EXECUTE format('INSERT INTO log_%s VALUES ($1)', new.day) USING new.day;
        RETURN NULL;
    END $$; CREATE TRIGGER route BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION route()"""


def run(dsn):
    with connect(dsn) as report, connect(dsn, options="-c lock_timeout=5s") as other:
        report.execute("BEGIN; CREATE TABLE snapshot AS TABLE customers" + ("; COMMIT" if CONTROL else ""))
        return [answer(other, "ALTER TABLE orders ADD note text"), answer(other, "INSERT INTO log VALUES (1)")]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    for dsn in (c.routers()[0], reference):
        connect(dsn).execute(SCHEMA)
    c.split("g", "orders", "s1")
    got, expected = run(c.routers()[0]), run(reference)
    verdict(got == expected, f"expected {expected}, got {got}")
