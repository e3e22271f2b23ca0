#!/usr/bin/python3
"""A query of xmin that comes whole from a row, with its table's name, gives one PostgreSQL's answer or is refused. That holds too where no count of scans can follow it."""
from crowd import SELL, STOCK, commit_together, run
from rig import cluster, connect, verdict

SCHEMA = STOCK + """CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE kept (n bigint); CREATE TABLE reports (q text);
    INSERT INTO reports VALUES ('SELECT count(DISTINCT xmin::text) FROM orders');
    CREATE FUNCTION report(OUT n bigint) LANGUAGE plpgsql AS $$ BEGIN EXECUTE (SELECT q FROM reports) INTO n; END $$;
    CREATE PROCEDURE job() LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN
        EXECUTE (SELECT q FROM reports) INTO n; INSERT INTO kept VALUES (n); COMMIT; END $$"""
CASES = {
    "a procedure's commit": (["CALL job()", "SELECT n FROM kept WHERE n <> 8"], []),
    "a held cursor": (["DECLARE c CURSOR WITH HOLD FOR SELECT report()", "FETCH c"], [(8,)]),
    "an error": (["SELECT 1 / (report() / 8)"], [(1,)]),
}

with cluster("shared", nodes=1) as c:
    router = c.routers()[0]
    connect(router).execute(SCHEMA)
    commit_together(router, [(SELL, f"INSERT INTO orders VALUES ({n})") for n in range(8)])
    wrong = {name: got for name, (statements, right) in CASES.items()
             if (got := run(router, statements))[-1] not in (right, "ERROR 0A000") and got != ["ERROR 0A000", "ERROR 34000"]}
    verdict(not wrong, f"wrong answers: {wrong}")
