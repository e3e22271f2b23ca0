#!/usr/bin/python3
"""A moved table with two SET NULL keys to one parent gets a statement trigger for UPDATE OF another column, which no cascade can fire. Every delete of
a parent then gets 0A000, also with no children, so the hint to change those first cannot help. Breaks Q10 and foreign-keys.md ("if such a trigger
would fire twice"). The build before 7f0933a2 deletes.

Cause: foreignkey.seesStatement ignores Trigger.Columns. CONTROL=1 makes it a trigger for INSERT.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE person (k int PRIMARY KEY); INSERT INTO person VALUES (1);
    CREATE TABLE doc (k int PRIMARY KEY, price int, created_by int REFERENCES person ON DELETE SET NULL, changed_by int REFERENCES person ON DELETE SET NULL);
    CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN NULL; END$$"""
STATEMENTS = [f"CREATE TRIGGER t AFTER {'INSERT' if CONTROL else 'UPDATE OF price'} ON doc EXECUTE FUNCTION nothing()", "DELETE FROM person"]

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    for db in (ours, theirs):
        db.execute(SCHEMA)
    c.split("g", "doc", "s1")
    got, expected = ([answer(db, sql) for sql in STATEMENTS] for db in (ours, theirs))
    verdict(got == expected, f"expected {expected}, got {got}")
