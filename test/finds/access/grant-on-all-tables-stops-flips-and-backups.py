#!/usr/bin/python3
"""A database has default privileges, and then pg_stat_statements. After a split, a plain GRANT SELECT ON ALL TABLES through a router counts as drift:
reverse, reconcile and backup are refused, although both stores now have the very same privileges. Breaks B6 and R11. Caused by 2a04cb69.
Cause: describeSQL in internal/move/seed/describe.go compares changes since pg_init_privs, which has the default privileges only in the first store."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE ROLE web; ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO web")
    db.execute("CREATE EXTENSION pg_stat_statements; CREATE TABLE orders (id int PRIMARY KEY)")
    c.split("orders", "orders", "s1", finish=False)
    if not CONTROL:
        db.execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO web")
    refused = {argv[0]: done.stderr for argv in (["backup", c.dir / "b.sql"], ["reconcile"], ["reverse", "orders"]) if (done := c(*argv, check=False)).returncode}
    verdict(not refused, f"refused: {list(refused)} {refused}")
