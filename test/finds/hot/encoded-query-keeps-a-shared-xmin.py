#!/usr/bin/python3
"""Dynamic SQL does not show a batch's shared xmin, although no code and no row spells the column's name or the table's.
That holds in a procedure that commits, also if it began before the first batch, in a held cursor, and in an error."""
import time

from crowd import SELL, STOCK, Client, commit_together, run
from rig import cluster, connect, verdict

REFUSED = "ERROR 0A000"
SCHEMA = STOCK + """CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE early (id int PRIMARY KEY);
    CREATE TABLE kept (n bigint); CREATE TABLE gate AS SELECT 1 AS n;
    CREATE TABLE reports AS SELECT reverse('SELECT count(DISTINCT xmin::text) FROM early') AS q, reverse('SELECT 0') AS other;
    CREATE FUNCTION report(q text, OUT n bigint) LANGUAGE plpgsql AS $$ BEGIN EXECUTE reverse(q) INTO n; END $$;
    CREATE PROCEDURE job() LANGUAGE plpgsql AS $$ BEGIN
        PERFORM FROM gate FOR UPDATE; INSERT INTO kept SELECT report(q) FROM reports; COMMIT; END $$"""
FAILS, FAILS_ANYWAY = "SELECT 1 / (report(q) / 8) FROM reports", "SELECT 1 / report(other) FROM reports"
WANTED = {
    ("CALL job()", "SELECT n FROM kept"): [REFUSED, [(8,)]],
    ("DECLARE c CURSOR WITH HOLD FOR SELECT report(q) FROM reports",): [REFUSED],
    (FAILS, FAILS_ANYWAY): [REFUSED, "ERROR 22012"],
    ("BEGIN", FAILS_ANYWAY, "SELECT 1", "COMMIT"): ["BEGIN", "ERROR 22012", "ERROR 25P02", "ROLLBACK"],
    ("BEGIN", "UPDATE gate SET n = 2", "SAVEPOINT s", FAILS, "ROLLBACK TO s", FAILS_ANYWAY, "ROLLBACK TO s", "COMMIT", "TABLE gate"):
        ["BEGIN", "UPDATE 1", "SAVEPOINT", REFUSED, "ROLLBACK", "ERROR 22012", "ROLLBACK", "COMMIT", [(2,)]],
}


def sell(table: str) -> None:
    commit_together(router, [(SELL, f"INSERT INTO {table} VALUES ({n})") for n in range(8)])


with cluster("shared", nodes=1) as c:
    router, store = c.routers()[0], connect(c.primary("shared")["dsn"])
    db = connect(router)
    db.execute(SCHEMA)
    db.execute("BEGIN; SELECT FROM gate FOR UPDATE")
    job = Client(router)("CALL job()", 0)
    while not job.done() and not store.execute("SELECT FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'").rowcount:
        time.sleep(0.01)
    sell("early")
    db.execute("COMMIT")
    assert job.result() in ("CALL", REFUSED)
    sell("orders")
    db.execute("UPDATE reports SET q = replace(q, reverse('early'), reverse('orders'))")
    wrong = {statements: got for statements, right in WANTED.items() if (got := run(router, statements)) != right}
    verdict(not wrong, f"wrong answers: {wrong}")
