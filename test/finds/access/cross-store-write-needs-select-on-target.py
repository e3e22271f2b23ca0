#!/usr/bin/python3
"""A role that may UPDATE or DELETE a table and not read it is never told that it lacks a privilege because its statement reads
another store. The control keeps both tables in one store."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, plain, verdict

WRITES = [
    "UPDATE inbox SET banner = (SELECT value FROM options WHERE name = 'banner')",
    "DELETE FROM inbox WHERE EXISTS (SELECT FROM options WHERE name = 'purge')",
]

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    sides = [c.routers()[0], reference]
    everywhere(sides, f"""
        CREATE ROLE janitor LOGIN PASSWORD '{PASSWORD}';
        CREATE TABLE options (name text PRIMARY KEY, value text);
        INSERT INTO options VALUES ('banner', 'hello'), ('purge', '');
        CREATE TABLE inbox (id int PRIMARY KEY, banner text);
        INSERT INTO inbox SELECT generate_series(1, 3);
        GRANT SELECT ON options TO janitor;
        GRANT UPDATE, DELETE ON inbox TO janitor""")
    c.split("g", "inbox,options" if CONTROL else "inbox", "s1")

    got, expected = ([outcome(dsn, "janitor", sql) for sql in WRITES] for dsn in sides)
    verdict(all(g in (e, "ERROR 0A000") for g, e in zip(got, expected)), f"expected {expected}, got {got}")
