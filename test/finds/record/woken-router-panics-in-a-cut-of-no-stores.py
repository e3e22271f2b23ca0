#!/usr/bin/python3
"""A router whose every lease has run out must outlive the REPEATABLE READ transactions that begin just then."""
import pathlib
import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, send, verdict

with cluster(nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE kept (id int PRIMARY KEY); CREATE TABLE moved (id int PRIMARY KEY)")
    c("group", "create", "g", "--owner", "g", "--tables", "moved")
    c("move", "g", "--to", "s1")
    c("flip", "g")
    router = c.pids("router-1")
    for _ in range(3):
        clients = [connect(c.routers()[0]) for _ in range(8)]
        for client in clients:
            client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        send(router, signal.SIGSTOP)
        for client in clients:
            client.pgconn.send_query(b"SELECT 1")
        time.sleep(0 if CONTROL else 1.5)  # longer than a lease
        send(router, signal.SIGCONT)
        for client in clients:
            answer = client.pgconn.get_result()
            if answer.error_message and answer.error_field(ord("C")) != b"40001":
                verdict(False, answer.error_message.decode())
            client.close()
    verdict(True, "each transaction got its answer or 40001")
