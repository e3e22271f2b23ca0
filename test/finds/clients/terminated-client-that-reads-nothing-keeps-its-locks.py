#!/usr/bin/python3
# Expected to fail.
"""A client locks a row, asks another store for a large result, and hangs without reading it. pg_terminate_backend for its session returns true, and on one PostgreSQL its locks go at once.
Through a router they stay, and so does its transaction, for as long as the client's socket does. There is no fault. Breaks E7 and T1.
Cause: session.terminate in internal/router/front/cancel.go only closes the socket for reading, and has the stores cancel. The session's goroutine is blocked in a write to the
client, and only it rolls back, or notices that its pinned backend has been ended. CONTROL=1 asks for a small result."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import until
from rig import CONTROL, answer, cluster, connect, plain, verdict
from wire import Client, query

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2); CREATE TABLE pages AS SELECT repeat('x', 1000) AS body"


def is_stuck(worker: Client) -> bool:
    """Says whether the server has a full queue for the client's socket, and keeps it."""
    def queued() -> int:
        ends = f":{worker.sock.getpeername()[1]:04X} 0100007F:{worker.sock.getsockname()[1]:04X} "
        return next(int(line.split()[4].split(":")[0], 16) for line in pathlib.Path("/proc/net/tcp").read_text().splitlines() if ends in line)

    before = queued()
    time.sleep(2)
    return 0 < before == queued()


def is_freed(dsn: str, job: int, by_driver: bool) -> bool:
    worker, operator = Client(dsn), connect(dsn)
    pid = worker.conn.info.backend_pid if by_driver else int(worker.ask(query("SELECT pg_backend_pid()")) and worker.row[0])
    worker.ask(query(f"BEGIN; SELECT FROM jobs WHERE id = {job} FOR UPDATE"))
    worker.sock.sendall(query(f"SELECT body FROM pages, generate_series(1, {1 if CONTROL else 100000})"))
    assert CONTROL or until(lambda: is_stuck(worker))
    if answer(operator, "SELECT pg_terminate_backend(%s)", [pid]) != [(True,)]:
        return True
    freed = until(lambda: operator.execute(f"SELECT FROM jobs WHERE id = {job} FOR UPDATE SKIP LOCKED").rowcount, 15)
    worker.end()
    return bool(freed)


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    c.split("jobs", "jobs", "s1")
    expected, got = ([is_freed(dsn, 1, True), is_freed(dsn, 2, False)] for dsn in (reference, router))
    verdict(all(got), f"is the row free after the driver's process id, and pg_backend_pid()'s, has been terminated? expected {expected}, got {got}")
