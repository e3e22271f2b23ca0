#!/usr/bin/python3
"""Five times as many statements come as a pool can serve. The last wait for over 10 s, and none fails, since their queue moves."""
import re
import time
from concurrent.futures import ThreadPoolExecutor

from sale import answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    router, file = c.routers()[0], next(c.dir.glob("*.y*ml"))
    c("dev", "stop", "router-1", "--dir", c.dir)
    file.write_text(re.sub(r"(?m)^pool:.*\n(?: .*\n)*", "", file.read_text()) + "pool:\n  size: 8\n")
    c.start("router-1")
    clients = [connect(router) for _ in range(72)]

    def ask(n: int) -> object:
        """Twenty come in a second, and four are served."""
        time.sleep(n / 20)
        return answer(clients[n], "SELECT pg_sleep(2)")

    with ThreadPoolExecutor(len(clients)) as pool:
        failed = [got for got in pool.map(ask, range(len(clients))) if got != [("",)]]
    verdict(not failed, f"{len(failed)} of {len(clients)} failed")
