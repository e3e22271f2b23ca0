#!/usr/bin/python3
"""An idle cluster holds no lease. Its coordinators still free the locks of a router that wakes and is paused at once, and its movers still move a group."""
from common import until
from rig import answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    client, direct = connect(c.routers()[0]), connect(c.primary("shared")["dsn"], options="-c lock_timeout=1min")
    client.execute("CREATE TABLE t AS SELECT 0 AS n")

    def rest() -> None:
        until(lambda: answer(direct, "SELECT router FROM cleave.leases") == [], 120, "the cluster does not come to rest")

    rest()
    client.execute("BEGIN; UPDATE t SET n = n + 1")
    c.pause("router-1")
    got = [answer(direct, "UPDATE t SET n = n + 10 RETURNING n")]
    c.resume()
    client.close()
    rest()
    c.split("g", "t", "s1")
    got.append(answer(connect(c.routers()[0]), "TABLE t"))
    verdict(got == [[(10,)]] * 2, f"the direct client's update, and a read after the move, gave {got}")
