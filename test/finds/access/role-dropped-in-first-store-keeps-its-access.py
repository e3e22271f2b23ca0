#!/usr/bin/python3
"""The first store is the operator's own server, where roles are managed from its database postgres, as before. A revoke, NOLOGIN or new password there reaches
the other stores in 5 s. DROP ROLE never does: the dropped role goes on logging in to the team's store and writing its tables, and status is silent.
CREATE ROLE of that name through a router then gets 42710, for a role that pg_roles does not show. Breaks A3. Same kind as tools/direct-revoke-of-membership-is-never-noticed.
Cause: roleChanges in internal/move/seed/roles.go undoes nothing for a role that the first store lacks."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from teams.opskit import until
from rig import CONTROL, verdict
from roles import PASSWORD, adopted, everywhere, outcome

with adopted(f"""CREATE ROLE writers; CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}' IN ROLE writers;
        CREATE TABLE orders (id int PRIMARY KEY, n int); INSERT INTO orders VALUES (1, 0); GRANT ALL ON orders TO writers""") as c:
    c.split("orders", "orders", "s1")
    store, write = c.primary("s1")["dsn"], "UPDATE orders SET n = n + 1"
    assert outcome(store, "ann", write) == "UPDATE 1"
    everywhere([c.direct + " dbname=postgres"], "ALTER ROLE ann NOLOGIN" if CONTROL else "DROP ROLE ann")
    shut = until(lambda: outcome(store, "ann", write) != "UPDATE 1", 90, must=False)
    said = [line for key in ("problems", "warnings") for line in c.status()[key] if "ann" in line.split()]
    verdict(bool(shut or said), f"the role's update now gives {outcome(store, 'ann', write)}, and status says {said}")
