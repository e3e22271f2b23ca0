#!/usr/bin/python3
"""A relation of an extension has been given to the role of the application, as a loop over a schema does. No store can then be seeded. Breaks B1.
Caused by 2a04cb69 or 84160ec4. Cause: suppliesSQL in internal/move/seed/supplies.go leaves out what an owner has, and pg_dump carries that as a grant, without the owner."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE ROLE web; CREATE EXTENSION pg_stat_statements; CREATE TABLE orders (id int PRIMARY KEY)")
    db.execute(f"ALTER TABLE {'orders' if CONTROL else 'pg_stat_statements'} OWNER TO web")
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    done = c("move", "orders", "--to", "s1", check=False)
    verdict(done.returncode == 0, done.stderr)
