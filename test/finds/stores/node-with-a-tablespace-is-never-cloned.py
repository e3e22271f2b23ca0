#!/usr/bin/python3
"""A standby of a store with a tablespace is cloned. Each node has its own directory there, so this needs root for mount namespaces."""
import os
import re
import subprocess
import time

from helpers import until, whole
from rig import CLEAVE, CONTROL, cluster, connect, verdict

with cluster("shared") as c:
    file, location = c.dir / "cluster.yaml", c.dir.parent / "tablespace"
    file.write_text(re.sub(r"( +)nodes:", r"\1settings: {wal_keep_size: '0', max_slot_wal_keep_size: 16MB}\n\1nodes:", file.read_text()))
    names, running = [n["name"] for n in c.nodes("shared")], {}
    for folder in [location] + [c.dir.parent / name for name in names]:
        folder.mkdir()
        subprocess.run(["chown", "postgres:", folder], check=True)

    def start(name: str) -> None:
        script = 'mount --bind "$1" "$2" && exec "$3" node --name "$4" --config "$5"'
        with open(c.dir / "logs" / f"{name}.log", "a") as log:
            running[name] = subprocess.Popen(["unshare", "-m", "sh", "-c", script, "sh", c.dir.parent / name, location, CLEAVE, name, file],
                                             stdout=log, stderr=log, env={"PATH": os.environ["PATH"]})

    def stop(name: str) -> None:
        running[name].terminate()
        running.pop(name).wait()

    try:
        for name in names:
            c("dev", "stop", name, "--dir", c.dir)
        for name in names:
            start(name)
        whole(c)
        conn = connect(c.routers()[0])
        if not CONTROL:
            conn.execute(f"CREATE TABLESPACE cold LOCATION '{location}'")
        conn.execute("CREATE TABLE t (k int, pad text)" + ("" if CONTROL else " TABLESPACE cold"))
        time.sleep(1)
        standby = next(n["name"] for n in c.nodes("shared") if n["role"] == "standby")
        stop(standby)
        for _ in range(3):
            conn.execute("INSERT INTO t SELECT g, repeat('x', 1000) FROM generate_series(1, 15000) g")
            conn.execute("CHECKPOINT")
        start(standby)
        try:
            until(lambda: all(n["voting"] for n in c.nodes("shared")), 60, "no vote")
        except TimeoutError:
            pass
        node = next(n for n in c.nodes("shared") if n["name"] == standby)
        print(*[line[-230:] for line in (c.dir / "logs" / f"{standby}.log").read_text().splitlines() if "level=" in line][-2:], sep="\n")
    finally:
        for name in list(running):
            stop(name)
    verdict(node["voting"], f"expected {standby} to be cloned and get its vote within a minute; it is {node['role']}: {node.get('detail')}")
