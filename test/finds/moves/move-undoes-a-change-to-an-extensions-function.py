#!/usr/bin/python3
"""PostgreSQL's manual says to change earthdistance's function earth() to have other units. This database has it in kilometres. check, move, verify and flip all pass,
and from then on the moved table's queries answer in metres, and its writes store metres beside kilometres. ALTER FUNCTION ... SET on an extension's function is lost
in the same way, and so is a function of one's own in pg_catalog. Breaks T1, T2 and V3.
Cause: pg_dump writes only CREATE EXTENSION, and describeSQL in internal/move/seed/describe.go leaves an extension's members out of the comparison."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

KILOMETRES = "CREATE OR REPLACE FUNCTION earth() RETURNS float8 LANGUAGE sql IMMUTABLE PARALLEL SAFE AS 'SELECT 6378.168::float8'"
TRIP = "INSERT INTO trips (km) VALUES (earth_distance(ll_to_earth(0, 0), ll_to_earth(0, 1)))"

with cluster(nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE EXTENSION earthdistance CASCADE; CREATE TABLE trips (id serial PRIMARY KEY, km int)")
    if not CONTROL:
        conn.execute(KILOMETRES)
    conn.execute(TRIP)
    c("group", "create", "trips", "--owner", "trips", "--tables", "trips")
    if (move := c("move", "trips", "--to", "s1", check=False)).returncode:
        verdict("earth" in move.stdout + move.stderr, move.stderr)
    c("flip", "trips")
    conn.execute(TRIP)
    before, after = answer(conn, "SELECT km FROM trips ORDER BY id")
    verdict(after == before, f"one trip was stored as {before} before the flip, and as {after} after it")
