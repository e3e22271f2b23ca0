#!/usr/bin/python3
# Expected to fail, by a race.
"""One client notifies in one store and then in another, and one of those stores has its wall clock set back or forward. A listener whose router is slow
meanwhile hears them in the opposite order. Breaks E3 and T17.

A commit is stamped by its store's wall clock, and the hub corrects that by the offset that it finds later (flush in internal/router/notify/order.go).
It can tell that a stamp is from before a step only if that lies in the future, so a long step back is followed, and a step forward is not.
It needs libfaketime. CONTROL=1 leaves the clock alone.
"""
import glob
import os
import pathlib
import sys
import tempfile
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

with tempfile.NamedTemporaryFile("w") as clock, cluster("shared,s1", nodes=1) as c:
    os.chmod(clock.name, 0o644)
    pathlib.Path(clock.name).write_text("+0 \n")
    c("dev", "stop", "s1-1", "--dir", c.dir)
    usual, c.env = c.env, dict(c.env, LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0], FAKETIME_TIMESTAMP_FILE=clock.name,
                               FAKETIME_NO_CACHE="1", FAKETIME_DONT_FAKE_MONOTONIC="1")
    c.start("s1-1")
    c.env = usual
    while c("status", "--check-members", check=False).returncode:
        time.sleep(0.2)
    dsns = c.routers()
    connect(dsns[0]).execute("CREATE TABLE orders (n int); CREATE TABLE invoices (n int)")
    c.split("g", "orders", "s1")
    rounds = []
    for first, second, clock_at in [("orders", "invoices", -10), ("orders", "invoices", -20), ("orders", "invoices", -30), ("invoices", "orders", 0)]:
        heard: list[str] = []
        try:
            with connect(dsns[0]) as writer, connect(dsns[1]) as listener:
                listener.add_notify_handler(lambda n: heard.append(n.payload))
                listener.execute("LISTEN news")
                c.pause("router-2")
                writer.execute(f"INSERT INTO {first} SELECT 1 FROM pg_notify('news', 'ordered')")
                writer.execute(f"INSERT INTO {second} SELECT 1 FROM pg_notify('news', 'billed')")
                if not CONTROL:
                    with open(clock.name, "r+") as file:
                        file.write(f"{clock_at:+} \n")
                c.resume()
                deadline = time.monotonic() + 30
                while len(heard) < 2 and time.monotonic() < deadline:
                    time.sleep(0.05)
                    listener.execute("SELECT")
        except psycopg.Error as error:  # a long pause may end the listener
            print(" ", error, flush=True)
            c.resume()
        rounds.append(heard)
    verdict(all(heard[:1] != ["billed"] for heard in rounds), f"expected to hear of each order before its invoice, got {rounds}")
