#!/usr/bin/python3
"""A store is added, given a group, emptied and taken out, by the steps in docs/deploy.md. No process is restarted, and sessions from before go on
with no error and miss no notification. A file with a mistake changes nothing, and nor does one that lacks a store with tables."""
import json
import signal

from kit import Orders, expect, finish, until
from rig import PORT, answer, cluster, connect, family, send

with cluster("shared", nodes=1, routers=1) as c:
    dsn, file, heard = c.routers()[0], c.dir / "cluster.yaml", []
    original, admin, listener = file.read_text(), connect(dsn), connect(dsn)
    listener.add_notify_handler(lambda n: heard.append(int(n.payload)))
    listener.execute("LISTEN orders")
    load, indent = Orders(dsn), original.split("stores:\n")[1].split("-")[0]
    c("group", "create", "g", "--owner", "g", "--tables", "orders")

    def pids() -> list[int]:
        return [m["pid"] for kind in ("routers", "coordinators", "movers") for m in c.status()[kind]]

    def edit(text: str, logged: str) -> None:
        log = c.dir / "logs/router-1.log"
        before = log.read_text().count(logged)
        file.write_text(text)
        until(lambda: log.read_text().count(logged) > before)

    def with_store(port: int) -> str:
        node = f"{{name: new-1, postgres: '127.0.0.1:{port}', addr: '127.0.0.1:{port + 1}', dir: {c.dir}/data/new-1}}"
        return original.replace("\nrouters:", f"\n{indent}- {{name: new, nodes: [{node}]}}\nrouters:")

    before = pids()
    edit(original + "mistake: 1\n", "as it was")
    edit(with_store(PORT + 110), "has joined")
    edit(with_store(PORT + 100), "has joined")
    c.start("new-1")
    for step in ("move", "g", "--to", "new"), ("flip", "g"), ("finish", "g", "--yes"):
        c(*step)
    edit(original, "has changed")
    load.go_on()
    expect("reconciling without a store that has a group", True, "may hold a group" in c("reconcile", check=False).stderr)
    expect("DDL meanwhile", "ALTER TABLE", answer(admin, "ALTER TABLE orders ADD note text"))
    file.write_text(with_store(PORT + 100))
    for step in ("move", "g", "--to", "shared"), ("flip", "g"), ("finish", "g", "--yes"):
        c(*step)
    file.write_text(original)
    c("reconcile")
    earlier = file.with_name("earlier.yaml")
    earlier.touch(0o600)
    earlier.write_text(with_store(PORT + 100))
    send(family(until(lambda: json.loads(c("status", "--json", "--config", earlier).stdout)["stores"][1]["nodes"][0]["pid"])), signal.SIGKILL)
    expect("DDL without it", "ALTER TABLE", answer(admin, "ALTER TABLE orders DROP note"))
    load.judge()
    ids = [n for n, in answer(admin, "SELECT id FROM orders ORDER BY 1")]
    until(lambda: listener.execute("SELECT") and len(heard) >= len(ids))
    expect("the listener has heard of each order", True, sorted(heard) == ids)
    expect("the processes", before, pids())
    finish()
