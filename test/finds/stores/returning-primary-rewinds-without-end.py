#!/usr/bin/python3
"""A lost primary that returns after its successor has recycled the log is cloned. wal_keep_size is low only to keep the run short."""
import re
import time

from helpers import Background, Isolation, busy, restart, whole
from rig import CONTROL, cluster, connect, verdict

with cluster("shared") as c:
    if not CONTROL:
        file = c.dir / "cluster.yaml"
        file.write_text(re.sub(r"( +)nodes:", r"\1settings: {wal_keep_size: 8MB}\n\1nodes:", file.read_text()))
        restart(c, [n["name"] for n in reversed(c.nodes("shared"))])
    dsn = c.routers()[0]
    conn = connect(dsn)
    conn.execute("CREATE TABLE t (k int, pad text)")
    conn.execute("CHECKPOINT")
    conn.execute("INSERT INTO t SELECT g, repeat('x', 1000) FROM generate_series(1, 24000) g")
    with busy(dsn, "SELECT 1 FROM t LIMIT 1"):
        fault = Isolation(c, "shared")
        fault.cut()
        insert = Background(lambda: conn.execute("INSERT INTO t SELECT generate_series(1, 1000)"))
        time.sleep(0.3)
        fault.lose()
        insert.join(30)
        for _ in range(4):
            conn.execute("INSERT INTO t SELECT g, repeat('x', 1000) FROM generate_series(1, 8000) g")
            conn.execute("CHECKPOINT")
        c.start(fault.name)
        began = time.monotonic()
        try:
            whole(c, 70)
            healed = True
        except TimeoutError:
            healed = False
    log = (c.dir / "logs" / f"{fault.name}.log").read_text()
    print("its rebuilds:", re.findall(r'msg="rebuilding the data".* method=(\S+)', log))
    verdict(healed, f"expected {fault.name} to rejoin within a minute; after {time.monotonic() - began:.0f} s it has {'' if healed else 'not '}rejoined")
