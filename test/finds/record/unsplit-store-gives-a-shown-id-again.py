#!/usr/bin/python3
"""Before any move, an open transaction is shown no id that a failover gives again. CONTROL=1 lets the log reach the standbys."""
import pathlib
import signal
import sys
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, having_title, send, verdict

DRAWS = {"orders": "INSERT INTO orders SELECT FROM generate_series(1, 50) RETURNING id", "tickets": "SELECT nextval('tickets_id_seq') FROM generate_series(1, 50)"}

with cluster("shared", routers=1) as c, ThreadPoolExecutor() as pool:
    dsn = c.routers()[0]
    app, conns = connect(dsn), {table: connect(dsn) for table in DRAWS}
    for table, conn in conns.items():
        app.execute(f"CREATE TABLE {table} (id bigserial)")
    for table, conn in conns.items():
        conn.execute(f"BEGIN; SELECT FROM {table}")
    pids = c.pids(c.primary("shared")["name"])
    c.paused = [] if CONTROL else having_title(pids, "walsender")
    send(c.paused, signal.SIGSTOP)
    work = {table: pool.submit(answer, conn, DRAWS[table]) for table, conn in conns.items()}
    wait(work.values(), 0.4)
    if CONTROL:
        app.execute("INSERT INTO orders VALUES (0)")
    send(pids, signal.SIGKILL)
    c.paused = []
    shown, again = {table: job.result() for table, job in work.items()}, []
    for table, sql in DRAWS.items():
        while not isinstance(given := answer(app, sql), list):
            pass
        again += [table] if isinstance(shown[table], list) and set(given) & set(shown[table]) else []
    verdict(not again, f"expected an error or ids that nobody else gets, got those of {again} twice")
