#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A slot that was made with `failover`, and that a direct client reads by SQL, outlasts two primaries. Its reader gets every committed event, and none
that no standby had. CONTROL=1 lets the log reach the standbys."""
import pathlib
import re
import signal
import sys
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical, until
from rig import CONTROL, answer, connect, having_title, send, verdict

ROUTED = globals().get("ROUTED", False)
POLLS = ["SELECT data::bytea FROM pg_logical_slot_get_changes('poller', NULL, NULL) WHERE data ^@ 'table public.events'",
         "SELECT (pg_logical_slot_get_binary_changes('poller', NULL, NULL, 'skip-empty-xacts', '1')).data"]
heard: set[int] = set()


def reader():
    return connect(dsn if ROUTED else c.primary("shared")["dsn"])


def poll(conn, sql) -> bool:
    rows = answer(conn, sql)
    heard.update(map(int, re.findall(r"n\[integer\]:(\d+)", str(rows))))
    return isinstance(rows, list)


with logical("shared") as c, ThreadPoolExecutor() as pool:
    dsn = c.routers()[0]
    app = connect(dsn)
    app.execute("CREATE TABLE events (n int)")
    reader().execute(f"SELECT pg_create_logical_replication_slot('poller', 'test_decoding'{'' if ROUTED else ', failover => true'})")
    for n, sql in enumerate(POLLS, 1):
        old, conn = c.primary("shared"), reader()
        direct = connect(old["dsn"])
        app.execute("INSERT INTO events VALUES (%s)", [n])
        assert poll(conn, sql)
        read = direct.execute("SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE slot_name = 'poller'").fetchone()
        assert until(lambda: direct.execute("SELECT FROM cleave.slots WHERE name = 'poller' AND confirmed >= %s::pg_lsn", read).rowcount)
        app.execute("INSERT INTO events VALUES (%s)", [10 + n])
        pids = c.pids(old["name"])
        c.paused = [] if CONTROL else having_title(pids, "walsender")
        send(c.paused, signal.SIGSTOP)
        direct.execute(f"SET synchronous_commit = {'on' if CONTROL else 'local'}; INSERT INTO events VALUES ({20 + n})")
        polling = pool.submit(poll, conn, sql)
        wait([polling], None if CONTROL else 0.3)
        send(pids, signal.SIGKILL)
        c.paused = []
        polling.result()
        c("dev", "stop", old["name"], "--dir", c.dir)
        c.start(old["name"])
        assert until(lambda: all(node["role"] == "primary" or node.get("keeps_slots") for node in c.nodes("shared")) and not c("status", "--check-members", check=False).returncode, 200)
        assert ROUTED or until(lambda: answer(reader(), "SELECT every(timeline = cleave.timeline()) FROM cleave.slots") == [(True,)], 120)
        if not poll(reader(), sql):
            verdict(False, f"the slot is gone after failover {n}")
    committed = {n for n, in app.execute("TABLE events")}
    verdict(heard == committed, f"expected the events {sorted(committed)}, got {sorted(heard)}")
