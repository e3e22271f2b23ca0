#!/usr/bin/python3
"""A team has made a role in its own store, which owns a publication there (or with OTHER=1 a large object). The backup succeeds, and says only that the role is left out. Its restore stops
at ALTER ... OWNER TO, so materialized views stay empty and event triggers are missing. Breaks R11.

writeOthers takes a later store's publications and large objects with their owners and privileges, but not those roles.
CONTROL=1 makes the role through a router.
"""
import os
import sys

sys.dont_write_bytecode = True
from backup_kit import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

with cluster(nodes=1, routers=1) as c, plain() as server:
    routed = connect(c.routers()[0])
    routed.execute("CREATE TABLE b (id int PRIMARY KEY); CREATE MATERIALIZED VIEW m AS SELECT 1 n")
    c.split("g", "b", "s1")
    direct = connect(c.primary("s1")["dsn"])
    (routed if CONTROL else direct).execute("CREATE ROLE team")
    direct.execute("SELECT lo_create(90000); ALTER LARGE OBJECT 90000 OWNER TO team" if os.environ.get("OTHER") else "CREATE PUBLICATION p FOR TABLE b; ALTER PUBLICATION p OWNER TO team")
    print(c("backup", c.dir / "all.sql").stderr, end="")
    dsn, done = restore(server, "restored", c.dir / "all.sql")
    got = answer(connect(dsn), "TABLE m")
    verdict(done.returncode == 0, f"psql exits {done.returncode}, and the view has {got}: {done.stderr[:200]}")
