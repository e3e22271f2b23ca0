#!/usr/bin/python3
"""The value that a new or retyped column takes in existing rows has its transaction's one now(), also if a function, a domain or a text gives it."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "sql"))
from pair import pair
from rig import answer

SCHEMA = """CREATE TABLE near AS SELECT 'now' AS word; CREATE TABLE a_far AS TABLE near;
    CREATE DOMAIN stamp AS timestamptz DEFAULT now(); CREATE DOMAIN worded AS timestamptz DEFAULT current_timestamp;
    CREATE FUNCTION tick() RETURNS timestamptz STABLE LANGUAGE plpgsql AS 'BEGIN RETURN now(); END';
    CREATE FUNCTION tock() RETURNS timestamptz STABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_timestamp; END'"""
CHANGES = [("ADD at stamp", "at"), ("ADD at worded", "at"), ("ADD at timestamptz DEFAULT tick()", "at"), ("ADD at timestamptz DEFAULT tock()", "at"),
           *((f"ALTER word TYPE timestamptz USING {value}", "word") for value in ("tick()", "word::timestamptz"))]

with pair(SCHEMA, s2="") as p:
    for first, table in (("near", "a_far"), ("a_far", "near")):
        for i, (change, column) in enumerate(CHANGES):
            for _ in range(2):  # a keyword in the first store may cost one 40001
                p.ours.execute("BEGIN")
                now = p.ours.execute(f"SELECT now(){', 1 + 1' * i} FROM {first}, pg_sleep(0.05)").fetchall()[0][0]  # no case may teach another a habit
                if (got := answer(p.ours, f"ALTER TABLE {table} {change}")) == "ALTER TABLE":
                    got = answer(p.ours, f"SELECT {column} FROM {table}")
                p.ours.execute("ROLLBACK")
                if got != "ERROR 40001":
                    break
            p.judge(f"{table} {change}", [(now,)], got)
    p.finish()
