#!/usr/bin/python3
"""A statement whose Parse was confirmed exists, and one whose Parse failed does not.

The client behaves as node-postgres does with a named query: it sends Parse, Bind, Describe, Execute and Sync at once, and
leaves Parse out once it has seen ParseComplete. CONTROL=1 lets the first run succeed.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, plain, verdict
from wire import SYNC, Client, bind, describe, execute, parse, query


def three_runs(dsn: str, sql: str, cure: str) -> list[str]:
    client, parsed, results = Client(dsn), False, []
    for n in range(3):
        if n == (0 if CONTROL else 1):
            client.ask(query(cure))
        replies = client.ask((b"" if parsed else parse(sql, "q")) + bind([], "q") + describe() + execute() + SYNC)
        parsed |= "1" in replies
        results.append(replies[-2])
    return results


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn, wrong = c.routers()[0], False
    for name, sql, cure in (
        ("the code is deployed before its migration", "SELECT count(*) FROM late", "CREATE TABLE late (k int)"),
        ("the first run fails in a function", "SELECT read_config()", "CREATE TABLE config (k int)"),
    ):
        for each in (dsn, reference):
            Client(each).ask(query("CREATE OR REPLACE FUNCTION read_config() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM config; END'"))
        got, expected = three_runs(dsn, sql, cure), three_runs(reference, sql, cure)
        print(f"{name}: expected {expected}, got {got}", flush=True)
        wrong |= got != expected
    verdict(not wrong, "expected the statement to work once its table exists")
