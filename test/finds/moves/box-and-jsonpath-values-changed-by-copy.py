#!/usr/bin/python3
# Expected to fail.
"""A move changes PostGIS's box2d and box3d values, and some jsonpath values, and calls the copies equal. After the flip a stored extent no longer
covers the point that it was made from, and a stored path gives -30 for 30. No fault is needed. Breaks V2, V3 and V9.

Cause: cleave.printable (store/schema/17_values.sql) trusts the text of every type but xml, tsquery and seg. Boxes print 15 decimals, and jsonpath, whose binary
form is its text, leaves out some brackets. table.rowHash (move/replicate/verify.go) hashes that same text. CONTROL=1 does not flip.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import run
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE rules (id int PRIMARY KEY, path jsonpath); INSERT INTO rules VALUES (1, '(-($.a + 10)).abs() * 2')")
    queries = {"rules": """SELECT jsonb_path_query('{"a": 5}', path) FROM rules"""}
    if answer(db, "SELECT 1 FROM pg_available_extensions WHERE name = 'postgis'"):
        db.execute("CREATE EXTENSION postgis; CREATE TABLE areas (id int PRIMARY KEY, place geometry, flat box2d, solid box3d)")
        db.execute("INSERT INTO areas SELECT 1, p, Box2D(p), Box3D(p) FROM ST_MakePoint(1 / 3::float8, 51.5) p")
        queries["areas"] = "SELECT ST_XMax(flat), ST_XMax(solid), ST_X(place) <= ST_XMax(flat) FROM areas"
    expected = [answer(db, query) for query in queries.values()]
    for table in queries:
        c("group", "create", table, "--owner", table, "--tables", table)
        if run(c, "move", table, "--to", "s1") and not CONTROL:  # a refusal is allowed
            run(c, "flip", table)
    got = [answer(db, query) for query in queries.values()]
    verdict(got == expected, f"expected {expected}, got {got}")
