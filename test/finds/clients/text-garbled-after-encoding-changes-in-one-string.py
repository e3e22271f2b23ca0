#!/usr/bin/python3
"""A query string is read in the encoding in force when it arrives, even if it sets another.

CONTROL=1 leaves the table in the first store.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, connect, plain, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn = c.routers()[0]
    for each in (dsn, reference):
        connect(each).execute("CREATE TABLE loads (at timestamptz); CREATE TABLE people (name text, at timestamptz DEFAULT now())")
    if not CONTROL:
        c.split("g", "people", "s1")
    wrong = differs("a script sent as one string", dsn, reference, [
        "SET client_encoding = 'LATIN1'; INSERT INTO loads VALUES (now()); INSERT INTO people (name) VALUES ('René')",
        "SET client_encoding = 'UTF8'", "SELECT name FROM people",
    ], ["0A000", "22P05"])
    verdict(not wrong, "expected the name as it was sent")
