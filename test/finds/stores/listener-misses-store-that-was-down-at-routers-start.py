#!/usr/bin/python3
"""LISTEN, on a router that has started while a store is down, is refused or hears that store.

The router is paused so that the other finds the store first. CONTROL=1 restarts the router while the store is up.
"""
import contextlib
import signal
import subprocess
import time

from helpers import until
from rig import CONTROL, PG_BIN, answer, cluster, connect, send, verdict


def start(name: str) -> None:
    with contextlib.suppress(subprocess.TimeoutExpired):  # it would wait for the whole cluster
        c("dev", "start", name, "--dir", c.dir, timeout=3)


with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    connect(dsns[0]).execute("""CREATE TABLE jobs (id int);
        CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('jobs', NEW.id::text); RETURN NULL; END $$;
        CREATE TRIGGER tell AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION tell()""")
    c.split("g", "jobs", "s1")
    for name in ["router-2"] if CONTROL else ["s1-1", "router-2"]:
        c("dev", "stop", name, "--dir", c.dir)
    start("router-2")
    until(lambda: subprocess.run([f"{PG_BIN}/pg_isready", "-qd", dsns[1]]).returncode == 0, 60, "the router did not start")
    worker, heard = connect(dsns[1]), []
    worker.add_notify_handler(lambda n: heard.append(n.payload))
    if (got := answer(worker, "LISTEN jobs")) != "LISTEN":
        verdict(got == "ERROR 40001" and not CONTROL, f"LISTEN got {got} while the store was down")
    c.paused = [int((c.dir / "pids" / "router-2").read_text().split()[0])]
    send(c.paused, signal.SIGSTOP)
    if not CONTROL:
        start("s1-1")
    client = connect(dsns[0])
    until(lambda: answer(client, "INSERT INTO jobs VALUES (1)") == "INSERT 0 1", 30, "s1 did not come back")
    c.resume()
    time.sleep(2)
    client.execute("INSERT INTO jobs VALUES (2)")
    deadline = time.monotonic() + 60
    while (alive := answer(worker, "SELECT 1") == [(1,)]) and "2" not in heard and time.monotonic() < deadline:
        time.sleep(0.1)
    verdict(heard == ["1", "2"] or not alive and heard in ([], ["1"]), f"jobs 1 and 2 were committed after LISTEN; the listener heard {heard}, and its session is {'open' if alive else 'closed'}")
