#!/usr/bin/python3
"""The work of a client that has gone is rolled back wherever PostgreSQL notices: at each client_connection_check_interval, and when a notice
cannot be sent. Otherwise it commits."""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import cluster, connect, plain, verdict
from wire import SYNC, Client, query, run

SCHEMA = """CREATE TABLE near (id int PRIMARY KEY); CREATE TABLE far (id int PRIMARY KEY); CREATE TABLE late (id int);
    CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(3); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()"""
CHECK = "SET client_connection_check_interval = 100"
CASES = [  # each is the settings, and what the client sends before it goes
    (CHECK, query("INSERT INTO near VALUES (0) RETURNING pg_sleep(3)")),
    (CHECK, run("INSERT INTO near VALUES (1)") + run("INSERT INTO far VALUES (1) RETURNING pg_sleep(3)") + SYNC + query("INSERT INTO near VALUES (-1)")),
    ("", query(f"{CHECK}; INSERT INTO far VALUES (2) RETURNING pg_sleep(3)")),
    (CHECK, query("BEGIN; INSERT INTO near VALUES (3);" + "SELECT pg_sleep(0.03);" * 100 + "COMMIT")),
    (CHECK, query("INSERT INTO late VALUES (4)")),
    ("", query("DO $$ BEGIN INSERT INTO near VALUES (5); FOR n IN 1..30 LOOP RAISE NOTICE 'at work'; PERFORM pg_sleep(0.1); END LOOP; END $$")),
    ("", query("INSERT INTO near VALUES (6) RETURNING pg_sleep(3)")),
]


def play(dsn: str) -> list:
    clients = [Client(dsn) for _ in CASES]
    for client, (settings, _) in zip(clients, CASES):
        client.ask(query(settings))
    for client, (_, work) in zip(clients, CASES):
        client.sock.sendall(work)
    time.sleep(0.5)
    for client in clients:
        client.end()
    conn, deadline = connect(dsn), time.monotonic() + 30
    while not conn.execute("SELECT FROM near WHERE id = 6").rowcount and time.monotonic() < deadline:
        time.sleep(0.05)
    time.sleep(1)
    return [conn.execute(f"SELECT id FROM {table} ORDER BY 1").fetchall() for table in ("near", "far", "late")]


with cluster(nodes=1, routers=1) as c, plain() as reference, ThreadPoolExecutor() as pool:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    c.split("g", "far", "s1")
    got, expected = pool.map(play, (router, reference))
    verdict(got == expected == [[(6,)], [], []], f"expected {expected}, got {got}")
