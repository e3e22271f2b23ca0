#!/usr/bin/python3
"""Two of a store's three machines are replaced, one after the other, as docs/stores.md says. A router that had no work for that store meanwhile never finds a primary
on either of them, although the third node tells it their addresses. All its work on that store fails until it is restarted.

Breaks B3, T16 and docs/stores.md ("The other members learn the new address from those nodes").
Cause: a router rests from a store after a minute, and so hears of both moves at once. Store.learnNodes takes a list with most addresses unknown for a proxy's
(52008770). CONTROL=1 replaces one."""
import time

from node_kit import by_hand, replace, whole
from rig import CONTROL, PORT, answer, cluster, connect, verdict

with cluster("shared,s1", routers=2) as c, by_hand(c) as start:
    dsns, running = c.routers(), {}
    connect(dsns[0]).execute("CREATE TABLE orders (id int)")
    c.split("g", "orders", "s1")
    time.sleep(70)  # until the second router rests
    for n in (3,) if CONTROL else (3, 2):
        replace(c, start, running, f"s1-{n}", [PORT + 150 + 3 * n + i for i in range(3)])
    if c.primary("s1")["name"] != "s1-3":
        c("switchover", "s1", "--to", "s1-3")
    print("status --check-members passes:", whole(c, 10))
    got = [answer(connect(dsns[1]), "INSERT INTO orders VALUES (1)") for _ in range(3)]
    print("status ends:", c("status", check=False).stdout.strip().split("\n\n")[-1])
    verdict(got[-1] == "INSERT 0 1", f"three inserts gave {got}")
