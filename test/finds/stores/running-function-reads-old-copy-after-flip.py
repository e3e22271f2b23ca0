#!/usr/bin/python3
"""A function that only reads, and is running when its group flips, sees no half of a transaction in the old copy, however it is called.
It is run again, or gets an error. CONTROL=1 leaves the flip out.
"""
import pathlib
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

CASES = {
    "plain": ["SELECT audit()"],
    "raises": ["SELECT verify()"],
    "cursor": ["BEGIN", "DECLARE c CURSOR FOR SELECT audit()", "FETCH c"],
    "function's cursor": ["BEGIN", "SELECT report()", "FETCH r"],
    "prepared": ["PREPARE p AS SELECT audit()", "EXECUTE p"],
    "temporary table": ["CREATE TEMP TABLE t AS SELECT audit()", "TABLE t"],
    "temporary view": ["CREATE TEMP VIEW v AS SELECT audit()", "TABLE v"],
    "dynamic SQL": ["SELECT run('SELECT aud' || 'it()')"],
    "view": ["TABLE audited"],
    "stable caller": ["SELECT wrapped()"],
}
HELD = {  # a flip waits for these, and so would not meet the others
    "held cursor": ["DECLARE c CURSOR WITH HOLD FOR SELECT audit()", "FETCH c"],
    "held cursor in a block": ["BEGIN", "DECLARE c CURSOR WITH HOLD FOR SELECT audit()", "COMMIT", "FETCH c"],
}

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(20) as pool:
    dsn, done = c.routers()[0], threading.Event()
    db = connect(dsn)
    db.execute("""CREATE TABLE checking (id int PRIMARY KEY, balance int); CREATE TABLE savings (LIKE checking INCLUDING ALL);
        INSERT INTO checking SELECT generate_series(1, 100), 0; INSERT INTO savings TABLE checking;
        CREATE FUNCTION audit() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE unbalanced int := 0; stop timestamptz := clock_timestamp() + '3 s';
        BEGIN
            WHILE clock_timestamp() < stop LOOP
                unbalanced := unbalanced + ((SELECT sum(balance) FROM checking) + (SELECT sum(balance) FROM savings) IS DISTINCT FROM 0)::int;
                PERFORM pg_sleep(0.002);
            END LOOP;
            RETURN unbalanced;
        END $$;
        CREATE FUNCTION verify() RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF audit() > 0 THEN RAISE 'the books do not balance'; END IF; RETURN 0; END $$;
        CREATE FUNCTION wrapped() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN audit(); END $$;
        CREATE FUNCTION report() RETURNS refcursor LANGUAGE plpgsql AS $$ DECLARE r refcursor := 'r'; BEGIN OPEN r FOR SELECT audit(); RETURN r; END $$;
        CREATE FUNCTION run(query text, OUT n int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE query INTO n; END $$;
        CREATE VIEW audited AS SELECT audit()""")
    c("group", "create", "g", "--owner", "g", "--tables", "checking,savings")
    c("move", "g", "--to", "s1")

    def transfers() -> None:
        while not done.wait(0.01):
            answer(db, "UPDATE checking SET balance = balance - 1; UPDATE savings SET balance = balance + 1")

    def play(statements: list[str]) -> Any:
        with connect(dsn) as conn:
            for sql in statements:
                if str(got := answer(conn, sql)).startswith("ERROR"):
                    break
            return got

    pool.submit(transfers)
    results = {}
    try:
        for command, cases in (("flip", CASES), ("reverse", HELD)):
            running = {name: pool.submit(play, statements) for name, statements in cases.items()}
            time.sleep(0.5)
            if not CONTROL:
                c(command, "g", "--force")
            results |= {name: future.result() for name, future in running.items()}
    finally:
        done.set()
    print(results)
    wrong = {name: got for name, got in results.items() if got not in ([(0,)], "ERROR 40001", "ERROR 0A000") or name == "plain" and got != [(0,)]}
    verdict(not wrong, f"queries that did not balance: {wrong}")
