#!/usr/bin/python3
"""An unnamed statement is parsed each time, under the tables and settings of that moment.

CONTROL=1 changes a comment in the second statement, so that no cache could have it.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, plain, verdict
from wire import SYNC, run


def first(sql: str, value: str) -> bytes:
    return run(sql, value) + SYNC


def again(sql: str, value: str) -> bytes:
    return run(sql + " -- again" * CONTROL, value) + SYNC


PUT, PUT_KEPT, READ = "INSERT INTO staging VALUES ($1)", "INSERT INTO codes VALUES ($1)", "SELECT * FROM staging WHERE $1"
IST = "SELECT '2020-01-01 10:00 IST'::timestamptz WHERE $1"

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn = c.routers()[0]
    wrong = differs("a temporary table is made again", dsn, reference, [
        "CREATE TABLE kept (code text)", "BEGIN",
        "CREATE TEMP TABLE staging (code int)", first(PUT, "1"), "DROP TABLE staging",
        "CREATE TEMP TABLE staging (code text)", again(PUT, "007"),
        "INSERT INTO kept SELECT * FROM staging", "COMMIT", "SELECT * FROM kept",
    ])
    wrong |= differs("a temporary table gains a column", dsn, reference, [
        "CREATE TEMP TABLE staging (code int)", first(READ, "true"), "ALTER TABLE staging ADD note text", again(READ, "true"),
    ])
    wrong |= differs("DDL is rolled back to a savepoint", dsn, reference, [
        "CREATE TABLE codes (code text)", "BEGIN", "SAVEPOINT s", "ALTER TABLE codes ALTER code TYPE int USING code::int",
        first(PUT_KEPT, "1"), "ROLLBACK TO s", again(PUT_KEPT, "007"), "COMMIT", "SELECT * FROM codes",
    ])
    differs("one session has a local setting", dsn, reference, ["BEGIN", "SET LOCAL timezone_abbreviations = 'India'", first(IST, "true"), "COMMIT"])
    wrong |= differs("the next session has not", dsn, reference, ["BEGIN", "SET LOCAL work_mem = '8MB'", again(IST, "true"), "COMMIT"])
    verdict(not wrong, "expected the answers of PostgreSQL")
