#!/usr/bin/python3
# Judges time.
"""A router is cut off with the primary in its zone, while a client writes through it. Within 2 s its /readyz must fail and that client have its error.
libpq must then get to the other router, and find each write that was acknowledged. It needs root, ip and nft."""
import re
import ssl
import threading
import time
import urllib.error
import urllib.request

from hosts import hosts
from rig import answer, connect, verdict


def ready():
    try:
        return urllib.request.urlopen(f"https://{address}/readyz", context=ssl._create_unverified_context(), timeout=5).status == 200  # its certificate is self-signed
    except urllib.error.HTTPError:
        return False


def write():
    while answer(client, "INSERT INTO log VALUES (%s)" % len(written)) == "INSERT 0 1":
        written.append(time.monotonic())
        time.sleep(0.02)


with hosts("shared") as c:
    first, second = c.routers()
    client, written, address = connect(first), [], c.status()["routers"][0]["http"]
    client.execute("CREATE TABLE log (n int)")
    zone = ["router-1", c.primary("shared")["name"]]
    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    while len(written) < 20 and writer.is_alive():
        time.sleep(0.02)
    c.drop([pair for inside in zone for name in c.address if name not in zone for pair in ((inside, name), (name, inside))])
    began = time.monotonic()
    while ready() and time.monotonic() - began < 20:
        time.sleep(0.05)
    writer.join(20)
    took = time.monotonic() - began
    both = first.replace("/app?", "," + re.search(r"@(.*?)/", second)[1] + "/app?")
    got = answer(connect(both), f"SELECT count(*) FROM log WHERE n < {len(written)}")
    verdict(took < 2 and got == [(len(written),)], f"expected {len(written)} rows and a turn within 2 s, got {got} and {took:.2f} s")
