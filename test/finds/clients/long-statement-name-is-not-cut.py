#!/usr/bin/python3
"""The names of statements and portals count to their 63rd byte, in the protocol as in SQL. A query string's $1 is no parameter."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import cluster, plain, verdict
from wire import SYNC, bind, close, describe, execute, parse

NAME, ROWS = "find_" + "x" * 70, "SELECT generate_series(1, 4)"

with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    verdict(not differs("names", c.routers()[0], reference, [
        parse(ROWS, NAME) + SYNC, f"EXECUTE {NAME}", "SELECT name FROM pg_prepared_statements", parse(ROWS, NAME + "2") + SYNC,
        describe("S", NAME + "3") + bind(name=NAME + "4") + execute() + bind(name=NAME + "5") + execute() + SYNC,
        "BEGIN", bind(name=NAME, portal=NAME) + describe("P", NAME + "6") + execute(NAME + "7", 1) + SYNC, f"FETCH {NAME}",
        close("P", NAME + "8") + SYNC, f"FETCH {NAME}", "ROLLBACK",
        f"DEALLOCATE {NAME}", f"PREPARE {NAME} AS SELECT 1", close("S", NAME) + SYNC, f"EXECUTE {NAME}",
        "SELECT $1"]), "compared")
