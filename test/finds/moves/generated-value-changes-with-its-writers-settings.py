#!/usr/bin/python3
# Expected to fail.
"""A flip changes a stored generated value that casts a bytea or a float to text, if its writer had set bytea_output or extra_float_digits.
A row is then no longer found by the checksum that its INSERT returned. No fault is needed. Breaks P1 and V2.

Cause: cleave.layout (store/schema/40_capture.sql) makes a table `carried` only for the application's own functions. Those casts count as immutable, and yet go by
settings, so the follower computes another value. Nothing casts doubt on the table, so the flip compares nothing. CONTROL=1 leaves the settings alone.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import run
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("""CREATE TABLE files (id int PRIMARY KEY, body bytea, score float8,
        checksum text GENERATED ALWAYS AS (md5(body::text)) STORED, label text GENERATED ALWAYS AS (score::text) STORED)""")
    c("group", "create", "g", "--owner", "g", "--tables", "files")
    if not run(c, "move", "g", "--to", "s1"):
        verdict(True, "the move was refused")
    if not CONTROL:
        db.execute("SET bytea_output = escape; SET extra_float_digits = 0")
    expected = answer(db, "INSERT INTO files VALUES (1, 'abc', 0.1::float8 + 0.2::float8) RETURNING checksum, label")
    run(c, "flip", "g")
    got = answer(db, "SELECT checksum, label FROM files")
    verdict(got == expected, f"expected {expected}, got {got}")
