#!/usr/bin/python3
# Judges time.
# Needs the newer PostgreSQL.
"""transaction_timeout runs from the same moments as in PostgreSQL, and ends the session in the same way."""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import transcript
from rig import cluster, connect, plain, verdict
from wire import FLUSH, SYNC, Client, bind, execute, parse, run

SCHEMA = """CREATE TABLE near (id int); CREATE TABLE far (id int); CREATE TABLE late (id int); INSERT INTO near VALUES (0); INSERT INTO far VALUES (0);
    CREATE TABLE step (run int);
    CREATE PROCEDURE backfill(run int, last float) LANGUAGE plpgsql AS $$ BEGIN
        FOR n IN 1..8 LOOP INSERT INTO step VALUES (run); PERFORM pg_sleep(0.5); COMMIT; END LOOP; PERFORM pg_sleep(last); END $$;
    CREATE FUNCTION untimed() RETURNS void LANGUAGE sql SET transaction_timeout = 0 AS 'SELECT pg_sleep(4)';
    CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(2); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()"""
LIMIT, LOCAL = "SET transaction_timeout = '3s'", "SET LOCAL transaction_timeout = "
NEAR, FAR = (f"SELECT pg_sleep(2) FROM {table}" for table in ("near", "far"))
CASES = {  # a number is a pause
    "a procedure": [LIMIT, "CALL backfill(1, 0)", "SELECT count(*) FROM step WHERE run = 1"],
    "a procedure with a long transaction": [LIMIT, "CALL backfill(2, 5)"],
    "a procedure under a longer statement_timeout": [LIMIT, "SET statement_timeout = '3500ms'", "CALL backfill(3, 0)"],
    "a block": [LIMIT, "DO $$ BEGIN FOR n IN 1..8 LOOP PERFORM pg_sleep(0.5); ROLLBACK; END LOOP; END $$"],
    "a chain": [LIMIT, "BEGIN", NEAR, "COMMIT AND CHAIN", FAR, NEAR],
    "set late": ["BEGIN", NEAR, LOCAL + "'3s'", FAR, NEAR],
    "set by a call": ["BEGIN", NEAR, "SELECT set_config('transaction_timeout', '3s', true)", NEAR, FAR],
    "shortened": ["SET transaction_timeout = '1min'", "BEGIN", LOCAL + "'1s'", NEAR, FAR, "COMMIT"],
    "lengthened": [LIMIT, "BEGIN", LOCAL + "'1min'", NEAR, FAR],
    "lifted": [LIMIT, "BEGIN", "INSERT INTO step VALUES (4)", "UPDATE far SET id = 1", LOCAL + "0", 4, "COMMIT"],
    "lifted by a function": [LIMIT, "SELECT untimed()"],
    "failed": [LIMIT, "BEGIN", "SELECT 1 / 0", 4, "ROLLBACK"],
    "failed under a savepoint": [LIMIT, "BEGIN", "SAVEPOINT s", "SELECT 1 / 0", "ROLLBACK TO s", 4, "COMMIT"],
    "in a commit": [LIMIT, "BEGIN", FAR, "INSERT INTO late VALUES (1)", "COMMIT"],
    "set under a savepoint": ["BEGIN", "SAVEPOINT s", LOCAL + "'3s'", "ROLLBACK TO s", 4, NEAR, "COMMIT"],
    "from a Parse": [LIMIT, parse(FAR) + FLUSH],
    "from a Parse that has ended": [LIMIT, parse(FAR, "later") + SYNC, 2, bind(name="later") + execute() + SYNC],
    "in an open pipeline": [LIMIT, run(FAR) + FLUSH],
}


def play(dsn: str, steps: list) -> list:
    client, replies = Client(dsn), []
    for step in steps:
        if isinstance(step, int):
            time.sleep(step)
        else:
            replies += transcript(client, [step])
    return replies


with cluster(nodes=1, routers=1) as c, plain() as reference, ThreadPoolExecutor(2 * len(CASES)) as pool:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    c.split("g", "far", "s1")
    runs = {name: [pool.submit(play, dsn, steps) for dsn in (router, reference)] for name, steps in CASES.items()}
    wrong = [f"{name}: expected {theirs.result()}, got {ours.result()}" for name, (ours, theirs) in runs.items() if ours.result() != theirs.result()]
    verdict(not wrong, "\n".join(wrong) or f"{len(CASES)} cases")
