#!/usr/bin/python3
# Expected to fail.
"""With one node of three down, a second is restarted twice in a row, by SIGTERM each time. The store then serves nothing until the first is back,
though nothing has crashed since. Breaks N15.

The peer counts a farewell as used by the first run that asks (Witness.Asked in internal/node/election/farewell.go). A run that is stopped before it
has read the answer is not informed, so takeLeave (internal/node/farewell.go) leaves none. It could have asked again, and passed the same one on.

CONTROL=1 waits for the store between the two restarts.
"""
import contextlib
import pathlib
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, send, verdict

PATIENCE = 30


def serves() -> bool:
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error), connect(dsn, connect_timeout=5) as conn:
            conn.execute("INSERT INTO orders DEFAULT VALUES")
            while sum(node.get("voting", False) for node in c.nodes("shared")) < 2 and time.monotonic() < deadline:
                time.sleep(0.1)
            return True
        time.sleep(0.2)
    return False


def start_and_stop(name: str, after: float) -> None:
    """Sends a node SIGTERM so long after it has begun to ask its peers."""
    with (c.dir / "logs" / f"{name}.log").open() as log:
        log.seek(0, 2)
        starting, text = pool.submit(c, "dev", "start", name, "--dir", c.dir, check=False), ""
        while "new goal" not in (text := text + log.read()):
            time.sleep(0.001)
    time.sleep(after)
    assert not CONTROL or serves()
    send([int(re.findall(r"msg=starting .* pid=(\d+)", text)[-1])], signal.SIGTERM)
    starting.result()
    c("dev", "stop", name, "--dir", c.dir)


with cluster("shared", routers=1) as c, ThreadPoolExecutor() as pool:
    c("dev", "down", "--dir", c.dir)
    c("dev", "up", "--dir", c.dir, "--round-trip", "20ms")  # which widens the moment
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE orders (id serial)")
    while c("status", "--check-members", check=False).returncode:
        time.sleep(0.2)
    down, second = (node["name"] for node in c.nodes("shared") if node["role"] != "primary")
    c.kill(down)
    for ms in [30] if CONTROL else range(0, 160, 10):
        c("dev", "stop", second, "--dir", c.dir)
        start_and_stop(second, ms / 1000)
        c.start(second)
        if not serves():
            details = [node.get("detail") for node in c.nodes("shared") if node["name"] == second]
            verdict(False, f"expected the store to come back after a run of {ms} ms, got no write in {PATIENCE} s: {details}")
    verdict(True, "the store came back each time")
