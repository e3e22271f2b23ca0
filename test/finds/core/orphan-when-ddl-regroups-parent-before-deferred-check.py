#!/usr/bin/python3
"""P7: DDL that takes a table into another group neither loses its keys' deferred checks nor runs them early. CONTROL=1 leaves that DDL out."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE {0}_parent (id int PRIMARY KEY); INSERT INTO {0}_parent VALUES (1); CREATE TABLE {0}_{2} (parent int); INSERT INTO {0}_{2} VALUES (1);
    ALTER TABLE {0}_{2} ADD FOREIGN KEY (parent) REFERENCES {0}_parent DEFERRABLE INITIALLY DEFERRED {1};
    CREATE TABLE {0}_whole (id int NOT NULL) PARTITION BY RANGE (id); CREATE TABLE {0}_base ();"""
ATTACH, ORPHAN, PARENT = "ALTER TABLE @_whole ATTACH PARTITION @_parent DEFAULT", "INSERT INTO # VALUES (9)", "INSERT INTO @_parent VALUES (9)"
CASES = {  # the key, where the child is, whether cleave may refuse, and the statements: before the DDL, the DDL, and after it
    "orphan": ("NOT VALID", "child", True, ORPHAN, ATTACH, "SELECT 1"),
    "early": ("", "child", True, ORPHAN, ATTACH, PARENT),
    "heir": ("NOT VALID", "child", True, ORPHAN, "ALTER TABLE @_parent INHERIT @_base", "SELECT 1"),
    "hidden": ("NOT VALID", "child", True, ORPHAN, f"DO 'BEGIN {ATTACH}; END'", "SELECT 1"),
    "deleted": ("NOT VALID", "child", True, "DELETE FROM @_parent", ATTACH, "SELECT 1"),
    "checked": ("", "child", False, f"{ORPHAN}; {PARENT}; SET CONSTRAINTS ALL IMMEDIATE", ATTACH, "SELECT 1"),
    "steady": ("", "child", False, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", ATTACH, "SELECT 1"),
    "later": ("", "child", False, "SELECT 1", ATTACH, ORPHAN),
    "dropped": ("", "child", False, ORPHAN, "DROP TABLE @_parent CASCADE; CREATE TABLE @_parent (id int)", "SELECT 1"),
    "native": ("", "near", True, ORPHAN, ATTACH, PARENT),
}


def play(dsn: str) -> dict:
    conn, got = connect(dsn), {}
    for name, (_, child, _, before, ddl, after) in CASES.items():
        *steps, orphans = (sql.replace("#", f"@_{child}").replace("@", name) for sql in (
            "BEGIN", before, "SELECT 1" if CONTROL else ddl, after, "COMMIT", "SELECT parent FROM # WHERE parent NOT IN (SELECT id FROM @_parent)"))
        errors = [result for sql in steps if str(result := answer(conn, sql)).startswith("ERROR")]
        got[name] = errors[:1] or "committed", answer(conn, orphans)
    return got


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    for dsn in (c.routers()[0], reference):
        connect(dsn).execute("".join(SCHEMA.format(name, *case[:2]) for name, case in CASES.items()))
    c.split("children", "*_child", "s1")
    c("group", "create", "wholes", "--owner", "wholes", "--tables", "*_whole,*_base")
    got, expected = play(c.routers()[0]), play(reference)
    wrong = {name: (expected[name], got[name]) for name, case in CASES.items() if got[name] != expected[name] and not (case[2] and got[name] == (["ERROR 0A000"], []))}
    verdict(not wrong, f"outcomes and orphans, as expected and as got: {wrong or got}")
