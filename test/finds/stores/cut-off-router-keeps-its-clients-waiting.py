#!/usr/bin/python3
# Judges time.
"""A router that is cut off from every store and coordinator answers its clients within 2 s, truthfully, and serves again once the cut heals (P5, E1, E2).

CONTROL=1 leaves the cut out.
"""
import contextlib
import pathlib
import re
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CLEAVE, CONTROL, PORT, answer, cluster, connect, verdict

CASES = {  # what comes before the cut, and what in it
    "a new write": ([], "INSERT INTO here VALUES (1)"),
    "a new join": ([], "SELECT * FROM here, there"),
    "an open transaction": (["BEGIN", "INSERT INTO here VALUES (2)"], "INSERT INTO there VALUES (2)"),
    "a commit": (["BEGIN", "INSERT INTO there VALUES (3)"], "COMMIT"),
    "a commit in two stores": (["BEGIN", "INSERT INTO here VALUES (4)", "INSERT INTO there VALUES (4)"], "COMMIT"),
}
whole = threading.Event()


def carry(source: socket.socket, sink: socket.socket) -> None:
    """The news that a connection was closed during the cut never arrives, where TCP would take seconds."""
    with contextlib.suppress(OSError):
        while (data := source.recv(65536)) and whole.wait():
            sink.sendall(data)
    if whole.is_set():
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def proxy(listener: socket.socket, port: int) -> None:
    while True:
        near, _ = listener.accept()
        far = socket.create_connection(("127.0.0.1", port))
        for ends in ((near, far), (far, near)):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=ends, daemon=True).start()


def through_proxy(match: re.Match[str], ports: Any = iter(range(PORT + 150, PORT + 199))) -> str:
    port = next(ports)
    threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", port)), int(match[2])), daemon=True).start()
    return f"{match[1]}{port}"


def timed(conn: psycopg.Connection, sql: str) -> tuple[Any, float]:
    start = time.monotonic()
    return answer(conn, sql), round(time.monotonic() - start, 1)


def serving(dsn: str) -> psycopg.Connection:
    for _ in range(300):
        with contextlib.suppress(psycopg.OperationalError):
            (conn := connect(dsn)).execute("SELECT FROM here, there")
            return conn
        time.sleep(0.1)
    verdict(False, "the router does not serve")


with cluster("shared,s1", nodes=1) as c, ThreadPoolExecutor(10) as pool:
    other, dsn = c.routers()
    admin = connect(other)
    admin.execute("CREATE TABLE here (n int); CREATE TABLE there (n int); CREATE TABLE spare ()")
    c.split("g", "there", "s1")
    c.kill("router-2")
    whole.set()
    text = (c.dir / "cluster.yaml").read_text()
    text = re.sub(r"(?ms)^coordinators:.*?(?=^\w)", lambda part: re.sub(r"(addr: 127\.0\.0\.1:)(\d+)", through_proxy, part[0]), text)
    (c.dir / "cut.yaml").touch(0o600)
    (c.dir / "cut.yaml").write_text(re.sub(r"(postgres: 127\.0\.0\.1:)(\d+)", through_proxy, text))
    router = subprocess.Popen([CLEAVE, "router", "--name", "router-2", "--config", c.dir / "cut.yaml"])
    try:
        locker = serving(dsn)
        locker.execute("BEGIN; LOCK spare")
        clients = {name: serving(dsn) for name in CASES}
        for name, (before, _) in CASES.items():
            for sql in before:
                clients[name].execute(sql)
        if not CONTROL:
            whole.clear()
        running = {name: pool.submit(timed, clients[name], sql) for name, (_, sql) in CASES.items()}
        got = {name: future.result() for name, future in running.items()}
        got["a later write"] = timed(clients["a new write"], "INSERT INTO here VALUES (5)")
        whole.set()
        clients["an open transaction"].execute("ROLLBACK")
        rows = [n for n, in serving(dsn).execute("TABLE here UNION ALL TABLE there")]
        if CONTROL:
            locker.close()
        freed = answer(admin, "SET lock_timeout = '2s'; TABLE spare") == "SET"
    finally:
        whole.set()
        router.kill()
    print(got, rows)
    numbers = {"a new write": 1, "an open transaction": 2, "a commit": 3, "a commit in two stores": 4, "a later write": 5}
    lies = [name for name, n in numbers.items() if got[name][0] == "ERROR 40001" and n in rows] + ["half a commit"] * (rows.count(4) == 1)
    late = [name for name, (told, took) in got.items() if took > 2 or not CONTROL and told not in ("ERROR 40001", "ERROR 08007")]
    verdict(freed and not lies and not late, f"untrue: {lies}; late or unclear: {late}; locks freed: {freed}")
