#!/usr/bin/python3
"""An external first store's pg_hba.conf rejects one address. A client at that address must not get in through a router."""
import contextlib
import pathlib
import socket
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, adopted, outcome
from rig import PORT, verdict


def pipe(source, target):
    with contextlib.suppress(OSError):
        while chunk := source.recv(65536):
            target.sendall(chunk)
        target.shutdown(socket.SHUT_WR)


def forward(listener, port):
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", port), source_address=("127.0.0.2", 0))
        for ends in (client, server), (server, client):
            threading.Thread(target=pipe, args=ends, daemon=True).start()


ADMIT = "host all all 127.0.0.0/8 scram-sha-256"
FILES = ["host all all 127.0.0.2/32 reject", "", ADMIT, "host app ann 127.0.0.2 255.255.255.254 md5", "host all all all scram-sha-256",
         "host other all 127.0.0.2/32 scram-sha-256", "hostssl all all 127.0.0.2/32 scram-sha-256", "host all +staff 127.0.0.2/32 scram-sha-256",
         "host all +staff 127.0.0.2/32 reject\n" + ADMIT, "host all app 127.0.0.2/32 reject\n" + ADMIT, "host all all ::/0 reject\n" + ADMIT,
         "host sameuser all 127.0.0.2/32 scram-sha-256"]

with adopted(f"CREATE ROLE staff; CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}' IN ROLE staff") as c:
    ports, wrong = {PORT + 196: PORT + 198, PORT + 197: PORT}, []
    for front, back in ports.items():
        threading.Thread(target=forward, args=[socket.create_server(("127.0.0.1", front)), back], daemon=True).start()
    for rules in FILES:
        c.admit(rules)
        direct, routed = (outcome(f"postgres://127.0.0.1:{port}/app?sslmode=disable", "ann", "SELECT 1") for port in ports)
        if direct != routed:
            wrong.append((rules, direct, routed))
    verdict(not wrong, f"expected a router to judge as the server does, got {wrong}")
