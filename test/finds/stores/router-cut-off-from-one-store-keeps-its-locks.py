#!/usr/bin/python3
# Judges time.
"""A router that is cut off from one store does not keep its locks in another for over 2 s (P5), and serves again once the cut heals.

HOW=primary cuts it off from that store's primary alone, and HOW=lone from a store of one node. CONTROL=1 leaves the cut out.
"""
import contextlib
import os
import re
import socket
import subprocess
import threading
import time

from helpers import Background, until
from rig import CLEAVE, CONTROL, PORT, answer, cluster, connect, verdict

CASES = {  # what comes before the cut, and what in it
    1: ("SELECT", "INSERT INTO there VALUES (1)"),
    2: ("INSERT INTO there VALUES (2)", "SELECT FROM there"),
    3: ("INSERT INTO there VALUES (3)", "COMMIT"),
}
LONE = os.environ.get("HOW") == "lone"
whole = threading.Event()


def carry(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while (data := source.recv(65536)) and whole.wait():
            sink.sendall(data)
        if whole.is_set():
            sink.shutdown(socket.SHUT_RDWR)


def proxy(listener: socket.socket, port: int) -> None:
    while True:
        near, _ = listener.accept()
        if LONE:
            whole.wait()
        far = socket.create_connection(("127.0.0.1", port))
        for ends in ((near, far), (far, near)):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=ends, daemon=True).start()


def serving(dsn: str):
    with contextlib.suppress(Exception):
        (conn := connect(dsn)).execute("SELECT FROM here, there")
        return conn


with cluster("shared,s1", nodes=1 if LONE else 3) as c:
    other, dsn = c.routers()
    admin = connect(other)
    admin.execute("CREATE TABLE here AS SELECT id, 0 n FROM generate_series(1, 3) id; CREATE TABLE there (id int)")
    c.split("g", "there", "s1")
    c.kill("router-2")
    whole.set()
    text = (c.dir / "cluster.yaml").read_text()
    for port, node in enumerate([c.primary("s1")] if os.environ.get("HOW") else c.nodes("s1"), PORT + 150):
        real = re.search(r":(\d+)/", node["dsn"])[1]
        listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=proxy, args=(listener, int(real)), daemon=True).start()
        text = text.replace(f"127.0.0.1:{real}", f"127.0.0.1:{port}")
    (c.dir / "cut.yaml").touch(0o600)
    (c.dir / "cut.yaml").write_text(text)
    router = subprocess.Popen([CLEAVE, "router", "--name", "router-2", "--config", c.dir / "cut.yaml"])
    try:
        clients = {id: until(lambda: serving(dsn), 30, "the router does not serve") for id in CASES}
        rivals = {id: connect(other) for id in CASES}
        for id, (before, _) in CASES.items():
            clients[id].execute(f"BEGIN; UPDATE here SET n = n + 1 WHERE id = {id}; {before}")
        start = time.monotonic()
        if not CONTROL:
            whole.clear()
        for _ in range(3 * LONE):  # with its backlog full, the proxy ignores new connections as a lost machine would
            listener.listen(0)
            with contextlib.suppress(TimeoutError):
                socket.create_connection(("127.0.0.1", PORT + 150), 0.02)

        def go_on(id: int) -> None:
            with contextlib.closing(clients[id]):
                clients[id].execute(CASES[id][1])

        def rival(id: int) -> float:
            rivals[id].execute(f"UPDATE here SET n = n + 10 WHERE id = {id}")
            return round(time.monotonic() - start, 1)

        work = [Background(lambda id=id: go_on(id)) for id in CASES]
        waits = [Background(lambda id=id: rival(id)) for id in CASES]
        for wait in waits:
            wait.join(30)
        whole.set()
        listener.listen()
        for client in work:
            client.join(30)
        healed = until(lambda: serving(dsn), 30, "the router does not serve again")
        halves = answer(healed, "SELECT id FROM here WHERE n = 11"), answer(healed, "TABLE there")
    finally:
        whole.set()
        router.kill()
    took = [wait.result for wait in waits]
    verdict(all(isinstance(t, float) and t <= 2 for t in took) and halves[0] == halves[1], f"the other router's writes took {took}; committed: {halves}")
