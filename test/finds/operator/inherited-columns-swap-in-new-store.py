#!/usr/bin/python3
"""An heir whose parent got a column later has its columns in the same order in a seeded store."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

HEIR, LATER = "CREATE TABLE savings (rate int) INHERITS (accounts)", "ALTER TABLE accounts ADD balance int"
BEFORE = ("CREATE TABLE accounts (id int PRIMARY KEY)", *((LATER, HEIR) if CONTROL else (HEIR, LATER)),
          "INSERT INTO savings (id, rate, balance) VALUES (1, 3, 5000)", "CREATE TABLE archive_log (id int PRIMARY KEY)")
AFTER = ("CREATE TABLE archive_savings (LIKE savings)", "INSERT INTO archive_savings SELECT * FROM savings")

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    for conn in (ours, theirs):
        for sql in BEFORE:
            conn.execute(sql)
    c("group", "create", "archive", "--owner", "archive", "--tables", "archive_*")
    if (move := c("move", "archive", "--to", "s1", check=False)).returncode:
        verdict(not CONTROL and "undone" not in move.stderr, f"the move was refused: {move.stderr.strip()}")
    c("flip", "archive")
    c("finish", "archive", "--yes")
    reconcile = c("reconcile", check=False)
    print("reconcile, with no DDL past the routers: exit", reconcile.returncode, reconcile.stderr.strip())
    for sql in AFTER:
        theirs.execute(sql)
        if answer(ours, sql) == "ERROR 0A000":
            verdict(not CONTROL and reconcile.returncode == 0, "the statement was refused")
    expected, got = (answer(conn, "SELECT id, rate, balance FROM archive_savings") for conn in (theirs, ours))
    verdict(got == expected and reconcile.returncode == 0, f"expected (id, rate, balance) = {expected}, got {got}")
