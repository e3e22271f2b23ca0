#!/usr/bin/python3
"""One router hears nothing from the first coordinator for 0.5 s. An open order on ANOTHER router, which has lost nothing, then gets 40001.

This forces what was seen among many routers with no fault. Just after a flip had backed off, 36 routers were writing their rehearsals again on busy cores.
Two of them missed four pings, and 70 orders of 28 routers failed in the next 4 s.
The proxy here stands for that delay, and the control leaves it out. Breaks C1, and B3 in a sale: on one PostgreSQL the second order waits, and both commit.

Cause: Peer.ping in internal/base/rpc/client.go gives a coordinator up after 400 ms, and Client.Choose at once takes the next, which knows no ticket.
Its batch changes the row, so row.observe in internal/hot/queue/row.go passes every ticket that the first coordinator has given for it.
"""
import contextlib
import os
import re
import socket
import subprocess
import threading
import time

import psycopg
from crowd import SELL, STOCK, Client, deferred, heat
from rig import CLEAVE, CONTROL, PORT, cluster, connect, verdict

ORDER = ("BEGIN", SELL, "INSERT INTO hold DEFAULT VALUES RETURNING id")
flowing = threading.Event()


def carry(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while (data := source.recv(65536)) and flowing.wait():
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def proxy(listener: socket.socket, port: int) -> None:
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in ((near, far), (far, near)):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=ends, daemon=True).start()


with cluster("shared", nodes=1) as c:
    well, late = c.routers()
    connect(well).execute(STOCK + "CREATE TABLE hold (id bigserial PRIMARY KEY)")
    c.kill("router-2")
    text = (c.dir / "cluster.yaml").read_text()
    first = re.search(r"name: coordinator-1\s+addr: 127.0.0.1:(\d+)", text)[1]
    flowing.set()
    threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", PORT + 150)), int(first)), daemon=True).start()
    (c.dir / "late.yaml").touch(0o600)
    (c.dir / "late.yaml").write_text(text.replace(f"127.0.0.1:{first}", f"127.0.0.1:{PORT + 150}"))
    router = subprocess.Popen([CLEAVE, "router", "--name", "router-2", "--config", c.dir / "late.yaml"], stderr=subprocess.DEVNULL)
    try:
        for _ in range(300):
            with contextlib.suppress(psycopg.OperationalError):
                second = Client(late)
                break
            time.sleep(0.1)
        open_order = Client(well)
        for dsn, client in ((well, open_order), (late, second)) * 2:  # so that both know this kind of order
            heat(dsn)
            for sql in (*ORDER, "COMMIT"):
                client(sql).result()
        before = deferred(c)
        for sql in ORDER:
            open_order(sql).result()
        assert deferred(c) > before, "nothing was deferred"
        if not CONTROL:
            flowing.clear()
        time.sleep(0.6)
        theirs = [second(sql, 0.5) for sql in (*ORDER, "COMMIT")][-1]
        if os.environ.get("FOR_GOOD"):
            time.sleep(2)
        else:
            flowing.set()
        got = open_order("COMMIT").result(), theirs.result()
    finally:
        flowing.set()
        router.kill()
    verdict(got[0] == "COMMIT" and (got[1] == "COMMIT" or not os.environ.get("FOR_GOOD")), f"expected the well router's order to commit, got {got[0]}; the late router's got {got[1]}")
