#!/usr/bin/python3
"""--trust-disk lapses once the store has worked, so two nodes that later start empty make it wait."""
import time

from helpers import grown, restart, whole
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE t (k int PRIMARY KEY)")
    c.split("g", "t", "s1")
    with grown(c, "s1") as old:
        if CONTROL:
            old.terminate()
            old.wait()
            c.start("s1-1")
        restart(c, ["router-1"])
        c("switchover", "s1", "--to", "s1-2")
        whole(c)
        assert not any("--trust-disk" in problem for problem in c.status()["problems"]), "a store of one has lost nothing by growing"
        c.pause("s1-1")
        time.sleep(12)  # until the primary has given its stream up
        conn = connect(dsn)
        conn.execute("INSERT INTO t SELECT generate_series(1, 100)")
        for name in ("s1-2", "s1-3"):
            c("dev", "stop", name, "--dir", c.dir)
        for name in ("s1-2", "s1-3"):
            (c.dir / "data" / name).rename(c.dir / "data" / f"unmounted-{name}")
            c.start(name)
        c.resume()
        time.sleep(20)
        print([(n["name"], n["role"], n.get("detail")) for n in c.nodes("s1")])
        got = answer(conn, "SELECT count(*) FROM t")
    verdict(got in ([(100,)], "ERROR 40001"), f"expected the store to wait, or 100 rows; got {got}")
