#!/usr/bin/python3
"""A store is down, and has left one commit in doubt in a healthy store. If that store has any publication or logical slot, it then refuses every write:
also of a table that is not published, and that no cross-store transaction has ever written. Breaks T11.
Cause: xact.Ordered in internal/commit/xact/marks.go is true of every table of a store with a feed, so each commit passes a barrier, which the commit in doubt fails.
CONTROL=1 leaves the publication out. The outage is the same."""
import pathlib
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / folder) for folder in ("", "clients")]
from feedkit import logical, until
from rig import CONTROL, answer, connect, send, verdict

SCHEMA = "CREATE TABLE orders (n int); CREATE TABLE lines (n int); CREATE TABLE invoices (n int); CREATE TABLE prices (n int PRIMARY KEY); CREATE TABLE logins (n int)"
ORDER = "INSERT INTO orders VALUES (1); INSERT INTO lines VALUES (1); INSERT INTO invoices VALUES (1)"  # s1 has more tables, and so decides

with logical("shared,s1", nodes=1) as c:
    writer, client, first = connect(c.routers()[0]), connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
    client.execute(SCHEMA + ("" if CONTROL else "; CREATE PUBLICATION prices FOR TABLE prices"))
    c.split("orders", "orders,lines", "s1")
    writer.execute(ORDER)
    client.execute("INSERT INTO logins VALUES (1)")
    pids = c.pids(c.primary("s1")["name"])
    writer.execute("BEGIN; " + ORDER)
    send(pids, signal.SIGSTOP)
    threading.Thread(target=answer, args=(writer, "COMMIT"), daemon=True).start()
    prepared = until(lambda: first.execute("SELECT FROM pg_prepared_xacts").rowcount)
    send(pids, signal.SIGKILL)
    assert prepared
    time.sleep(12)
    got = [answer(client, "INSERT INTO logins VALUES (2)") for _ in range(2)]
    verdict(got == ["INSERT 0 1"] * 2, f"expected two inserts into an unrelated table of the first store, got {got}")
