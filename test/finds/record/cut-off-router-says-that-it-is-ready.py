#!/usr/bin/python3
# Judges time.
"""A router is cut off from every other member for 15 s, and then from all but the node in its own zone. It can serve nothing, but /readyz, which docs/deploy.md
gives to load balancers, still answers 200. So a balancer goes on sending it a share of the clients, although the other router is well.

Breaks the brief's "nothing may go down" with one member lost, and docs/guarantees.md ("Let clients turn to another router then").
Its cause was: server.Ready in internal/router/front/server.go asks neither whether the router is cut off (store.Set.isCutOff) nor whether it holds any lease.
It needs root, ip and nft. CONTROL=1 cuts nothing."""
import ssl
import time
import urllib.request

from hosts import hosts
import psycopg
from rig import CONTROL, answer, connect, verdict


def ready(address):
    try:
        return urllib.request.urlopen(f"https://{address}/readyz", context=ssl._create_unverified_context(), timeout=3).status == 200  # its certificate is self-signed
    except OSError:
        return False


def write(dsn):
    try:
        with connect(dsn, connect_timeout=3) as conn:
            return answer(conn, "INSERT INTO log DEFAULT VALUES")
    except psycopg.Error as error:
        return f"no login: {str(error)[:60]}"


with hosts("shared") as c:
    first, second = c.routers()
    connect(first).execute("CREATE TABLE log ()")
    address, wrong = c.status()["routers"][0]["http"], []
    for case, zone in ("alone", ["router-1"]), ("with its zone", ["router-1", c.primary("shared")["name"]]):
        assert any(write(first) == "INSERT 0 1" or time.sleep(0.5) for _ in range(120))
        pairs = [] if CONTROL else [pair for inside in zone for name in c.address if name not in zone for pair in ((inside, name), (name, inside))]
        c.drop(pairs)
        time.sleep(15)
        began, said = time.monotonic(), ready(address)
        got = write(first)
        print(f"{case}: ready {said}; a write gave {got} after {time.monotonic() - began:.1f} s; the other router gave {write(second)}", flush=True)
        if said and got != "INSERT 0 1" and ready(address):
            wrong.append(f"{case}, 200 and {got}")
        c.drop(pairs, mend=True)
        if wrong:
            break
        assert c.await_whole(90)
    verdict(not wrong, f"expected a router that says it is ready to take a write, got {wrong or 'that'}")
