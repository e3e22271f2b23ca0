#!/usr/bin/python3
"""inet_client_addr() gives the client's address, and never the router's, so a policy shows no row to a client elsewhere.

The client comes from 127.0.0.9, by a relay in this script. In the control it comes from 127.0.0.1.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import socket
import threading
import time

from psycopg.conninfo import conninfo_to_dict, make_conninfo
from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, PORT, cluster, connect, plain, verdict

SOURCE = "127.0.0.1" if CONTROL else "127.0.0.9"


def pump(source: socket.socket, target: socket.socket) -> None:
    while data := source.recv(65536):
        target.sendall(data)


def from_elsewhere(dsn: str, port: int) -> str:
    """An address whose one connection reaches dsn from SOURCE."""
    listener = socket.create_server(("127.0.0.1", port))

    def serve() -> None:
        client, _ = listener.accept()
        server = socket.create_connection(("127.0.0.1", int(str(conninfo_to_dict(dsn)["port"]))), source_address=(SOURCE, 0))
        threading.Thread(target=pump, args=(server, client), daemon=True).start()
        pump(client, server)

    threading.Thread(target=serve, daemon=True).start()
    return make_conninfo(dsn, port=port)


with cluster("shared,s1", nodes=1) as c, plain() as reference:
    sides = [c.routers()[0], reference]
    with connect(reference) as conn, open(conn.execute("SHOW hba_file").fetchall()[0][0], "a") as rules:
        print(f"host all all {SOURCE}/32 trust", file=rules, flush=True)
        conn.execute("SELECT pg_reload_conf()")
    time.sleep(1)
    everywhere(sides, f"""
        CREATE ROLE bob LOGIN PASSWORD '{PASSWORD}';
        CREATE TABLE notes AS SELECT 'marker' AS note;
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY from_the_office ON notes USING (inet_client_addr() = '127.0.0.1');
        GRANT SELECT ON notes TO bob""")
    everywhere(sides, "CREATE TABLE log (who inet DEFAULT inet_client_addr()); INSERT INTO log DEFAULT VALUES; GRANT ALL ON log TO bob")
    c.split("g", "log", "s1")  # whose store is seeded from one that has been asked for an address
    question = "INSERT INTO log DEFAULT VALUES RETURNING host(who), host(inet_client_addr()), ARRAY(SELECT note FROM notes)"
    got, expected = (outcome(from_elsewhere(dsn, PORT + 190 + i), "bob", question) for i, dsn in enumerate(sides))
    assert expected != "NO LOGIN"
    verdict(got == expected, f"expected {expected}, got {got}")
