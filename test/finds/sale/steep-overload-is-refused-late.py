#!/usr/bin/python3
# Judges time.
"""Once a queue for connections has stood for 3 s and its wait has passed 0.5 s, what does not fit is refused, also if that is most of the load."""
import re
import time
from concurrent.futures import ThreadPoolExecutor

from sale import answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    router, file = c.routers()[0], next(c.dir.glob("*.y*ml"))
    c("dev", "stop", "router-1", "--dir", c.dir)
    file.write_text(re.sub(r"(?m)^pool:.*\n(?: .*\n)*", "", file.read_text()) + "pool:\n  size: 8\n")
    c.start("router-1")
    clients = [connect(router) for _ in range(120)]
    began = time.time()

    def ask(n: int) -> float:
        """Twenty come in a second, and four are served. Returns when this one was refused."""
        time.sleep(n / 20)
        return time.time() - began if answer(clients[n], "SELECT pg_sleep(2)") == "ERROR 40001" else float("inf")

    with ThreadPoolExecutor(len(clients)) as pool:
        first = min(pool.map(ask, range(len(clients))))
    verdict(first < 6.5, f"the first refusal came after {first:.1f} s")
