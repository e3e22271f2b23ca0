#!/usr/bin/python3
# Expected to fail.
"""An external first store's pg_hba.conf rejects one address. A client at that address must not get in through a router."""
import pathlib
import socket
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, adopted, outcome
from rig import PORT, verdict


def pipe(source, target):
    while chunk := source.recv(65536):
        target.sendall(chunk)


def forward(listener):
    client, router = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT), source_address=("127.0.0.2", 0))
    threading.Thread(target=pipe, args=(client, router), daemon=True).start()
    pipe(router, client)


with adopted(f"CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}'") as c:
    c.admit("host all all 127.0.0.2/32 reject")
    threading.Thread(target=forward, args=[socket.create_server(("127.0.0.1", PORT + 197))], daemon=True).start()
    got = outcome(f"postgres://127.0.0.1:{PORT + 197}/app?sslmode=disable", "ann", "SELECT 1")
    verdict(got == "NO LOGIN", f"expected no login, got {got}")
