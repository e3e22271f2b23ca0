#!/usr/bin/python3
"""A trigger that refuses a session whose log is turned down: what it costs every other write, and what passes it.

See journal/bugs/quiet-direct-commit-is-read-then-lost.md. CLEAVE=unused PORT=20000 ./refusing_trigger.py
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "test/finds"))
from rig import answer, connect, plain

QUIET = "current_setting('log_min_messages') IN ('error', 'log', 'fatal', 'panic') OR current_setting('log_error_verbosity') = 'terse'"
SCHEMA = f"""CREATE TABLE bare (id int PRIMARY KEY); CREATE TABLE by_when (LIKE bare INCLUDING ALL); CREATE TABLE by_body (LIKE bare INCLUDING ALL);
    CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF {QUIET} THEN RAISE feature_not_supported; END IF; RETURN NULL; END $$;
    CREATE TRIGGER quiet BEFORE INSERT ON by_when WHEN ({QUIET}) EXECUTE FUNCTION refuse();
    CREATE TRIGGER quiet BEFORE INSERT ON by_body EXECUTE FUNCTION refuse()"""
ROWS = 20_000

with plain() as dsn:
    db = connect(dsn)
    db.execute(SCHEMA)
    schedstat = pathlib.Path(f"/proc/{db.info.backend_pid}/schedstat")
    costs: dict[str, list[float]] = {"bare": [], "by_when": [], "by_body": []}
    for table in [*costs] * 3:
        before = int(schedstat.read_text().split()[0])
        db.execute(f"DO $$ BEGIN FOR i IN 1..{ROWS} LOOP INSERT INTO {table} VALUES (i); END LOOP; ROLLBACK; END $$")
        costs[table].append(round((int(schedstat.read_text().split()[0]) - before) / ROWS / 1000, 1))
    print("us of CPU for an insert:", costs)

    quiet = connect(dsn, options="-c log_min_messages=error")
    for sql in "INSERT INTO by_body VALUES (1)", "SELECT lo_create(0) > 0", "CREATE TABLE made AS SELECT 1":
        print(f"quiet: {sql}: {answer(quiet, sql)}")
    for sql in "INSERT INTO by_body VALUES (2); SET LOCAL log_min_messages = error", "SET LOCAL synchronous_commit = off; INSERT INTO by_body VALUES (3)":
        print(f"loud: {sql}: {answer(db, sql)}")
