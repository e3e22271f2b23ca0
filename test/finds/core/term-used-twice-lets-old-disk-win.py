#!/usr/bin/python3
"""A term whose winner's disk is away is not used again, so that disk cannot later pass for the furthest."""
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from common import stop, until
from rig import CONTROL, Cluster, cluster, connect, send, verdict


def start(c: Cluster, names: list[str]) -> None:
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda name: c("dev", "start", name, "--dir", c.dir, check=False), names))


def voters(c: Cluster) -> list[dict]:
    return [n for n in json.loads(c("status", "--json", check=False).stdout)["stores"][0]["nodes"] if n["role"] in ("primary", "standby")]


def ask(dsn: str, sql: str) -> object:
    """None while the store is down."""
    try:
        return connect(dsn).execute(sql).fetchall() if sql.startswith("SELECT") else connect(dsn).execute(sql).statusmessage
    except psycopg.OperationalError:
        return None


with cluster("shared", nodes=3, routers=1) as c:
    dsn, names = c.routers()[0], [n["name"] for n in c.nodes("shared")]
    connect(dsn).execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE scratch (n int)")
    for _ in range(5):
        first = c.primary("shared")
        last, second = [n for n in c.nodes("shared") if n["name"] != first["name"]]
        pids = {name: c.pids(name) for name in names}
        send(pids[first["name"]], signal.SIGKILL)
        time.sleep(0.4)  # the votes are cast, and the winner waits for the leases to run out
        send(pids[second["name"]], signal.SIGKILL)
        time.sleep(2)
        if [n["role"] for n in voters(c)] == ["primary"]:
            break
        start(c, [first["name"], second["name"]])
        until(lambda: len(voters(c)) == 3, 60, "the store did not become whole")
    else:
        raise RuntimeError("the last node was never promoted by itself")
    # Log that nobody is told of, as autovacuum would write.
    connect(last["dsn"]).execute("BEGIN; INSERT INTO scratch SELECT generate_series(1, 300000)")
    time.sleep(0.5)
    c.kill(last["name"])

    volume, unmounted = c.dir / "data" / last["name"], c.dir / "unmounted"
    if not CONTROL:  # in the control the volume is there at both starts
        volume.rename(unmounted)
    start(c, names)
    until(lambda: len(voters(c)) == 3, 60, "the store did not become whole")
    print("the lost primary had term", first["term"] + 1, "and the present one has", c.primary("shared")["term"])
    until(lambda: ask(dsn, "INSERT INTO orders SELECT generate_series(1, 50)"), 30, "the store takes no writes")

    send([pid for name in names for pid in c.pids(name)], signal.SIGKILL)
    time.sleep(0.5)
    if not CONTROL:
        stop(c, last["name"])
        volume.rename(c.dir / "under-the-mount")
        unmounted.rename(volume)
    start(c, names)
    leader = until(lambda: [n for n in voters(c) if n["role"] == "primary"], 60, "no primary was elected")[0]
    got = until(lambda: ask(leader["dsn"], "SELECT count(*) FROM orders"), 30, "the primary does not answer")
    verdict(got == [(50,)], f"50 orders were acknowledged, and the new primary, {leader['name']}, has {got}")
