#!/usr/bin/python3
"""The first store has an extension in an older version than the default, as any database does that pg_upgrade has carried along. Seeding gives the new store the
default version, and neither check nor the flip notices. After the flip a query answers otherwise (citext 1.4 has no case-blind ~<~), and the migration
ALTER EXTENSION ... UPDATE TO the next version fails for good.

Promise: T1 and T2; moving.md (seeding gives the store the first store's extensions).
Cause: pg_dump writes CREATE EXTENSION with no VERSION, seed/dump.go does not add it, and describeSQL leaves versions out of the comparison.
CONTROL=1 has the default version."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    both = connect(c.routers()[0]), connect(reference)
    for conn in both:
        conn.execute("CREATE EXTENSION citext" + ("" if CONTROL else " VERSION '1.4'"))
        conn.execute("CREATE TABLE users (name citext PRIMARY KEY); INSERT INTO users VALUES ('adam'), ('Zoe')")
    c.split("g", "users", "s1")
    statements = "SELECT name::text FROM users WHERE name ~<~ 'b'::citext ORDER BY 1", f"ALTER EXTENSION citext UPDATE TO '{1.6 if CONTROL else 1.5}'"
    got, expected = ([answer(conn, sql) for sql in statements] for conn in both)
    verdict(got == expected, f"expected {expected}, got {got}")
