#!/usr/bin/python3
"""With a stock PostgreSQL as the first store (max_connections = 100), six moves that are merely following keep all its connections. Applications
then cannot log in, through a router (53300, after 10 s) or directly, and the next move never ends. No command warns or refuses.

Promise: B1 and B3 (nothing goes down during the split); external.md, "max_connections may be 100"; scale.md, where 40 and a tenth are left for cleave itself.
Cause: replicate/session.go gives each group's stream a pool of its own of up to 36 superuser connections to each store, outside any budget. Copying
and verifying open about 12 on three cores, and those then stay. Routers' shares are not reserved, so nothing is left for them.
CONTROL=1 declares the groups and moves none."""
import subprocess
import time

import psycopg
from kit import adopted, with_password
from rig import CONTROL, connect, plain, verdict

GROUPS, TABLES = 9, 40  # the brief has nine teams and 420 tables
USED = "SELECT application_name, count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' GROUP BY ROLLUP (1) ORDER BY 1"

with plain() as old, adopted() as c:
    admin, url = connect(old), with_password(old)
    admin.execute("CREATE ROLE web LOGIN PASSWORD 'pw'; CREATE TABLE visits (n int); GRANT ALL ON visits TO web")
    for g in range(GROUPS):
        for t in range(TABLES):
            admin.execute(f"CREATE TABLE g{g}_{t} (id int PRIMARY KEY, v text); INSERT INTO g{g}_{t} SELECT i, 'a' FROM generate_series(1, 1000) i")
    c.init(url, "s1")
    assert c.run()
    routers = c.routers()
    for g in range(GROUPS):
        c("group", "create", f"g{g}", "--owner", "team", "--tables", f"g{g}_*")
        if not CONTROL:
            try:
                c("move", f"g{g}", "--to", "s1", timeout=25)
            except subprocess.TimeoutExpired:
                print(f"the move of g{g} does not end:", c("status", check=False).stdout.split("STORE ")[1][-300:])
                break
        print(admin.execute(USED).fetchall(), flush=True)
    failed = 0
    for _ in range(2):
        time.sleep(2)
        print(admin.execute(USED).fetchall(), c("status", check=False).stdout.splitlines()[-1:], flush=True)
        for dsn in *routers, old:
            began = time.monotonic()
            try:
                with connect(dsn, user="web", password="pw") as conn:
                    conn.execute("INSERT INTO visits VALUES (1)")
            except psycopg.Error as error:
                failed += 1
                print(f"{'direct' if dsn == old else 'router'}, after {time.monotonic() - began:.1f} s:", error.sqlstate, str(error)[-250:], flush=True)
    verdict(not failed, f"{failed} writes of one client, to a table that is in no group, failed")
