#!/usr/bin/python3
"""After a store has been seeded, a direct client changes earth() to kilometres in the first. That is a stray, but reconcile says that the schemas agree, and the flip
then changes the answers. Breaks T1 and V3. Same kind as move-undoes-a-change-to-an-extensions-function.
Cause: 2a04cb69 carries these definitions, but describeSQL in internal/move/seed/describe.go still compares only their privileges."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

TRIP = "INSERT INTO trips (km) VALUES (earth_distance(ll_to_earth(0, 0), ll_to_earth(0, 1))) RETURNING km"
with cluster(nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE EXTENSION earthdistance CASCADE; CREATE TABLE trips (id serial PRIMARY KEY, km int); CREATE TABLE orders (id int PRIMARY KEY)")
    c.split("orders", "orders", "s1")
    (conn if CONTROL else connect(c.primary("shared")["dsn"])).execute(
        "CREATE OR REPLACE FUNCTION earth() RETURNS float8 LANGUAGE sql IMMUTABLE PARALLEL SAFE AS 'SELECT 6378.168::float8'")
    if (done := c("reconcile", check=False)).returncode:
        verdict("earth" in done.stderr, done.stderr)
    before = answer(conn, TRIP)
    c.split("trips", "trips", "s1")
    after = answer(conn, TRIP)
    verdict(after == before, f"one trip was stored as {before} before the flip, and as {after} after it")
