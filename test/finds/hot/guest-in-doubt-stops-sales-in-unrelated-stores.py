#!/usr/bin/python3
# Judges time.
"""A store goes down in a restock's commit, and a sale in a store that the restock never touched stops too.

The restock is a guest on `stock` in s1, and also writes s2, which is killed between its PREPARE and its COMMIT PREPARED. The sale of `tickets`
uses only the first store. Breaks T11 (other work goes on). The known issue covers only that commit's own stores.

Cause: such a guest is a leaver (batch/guest.go) until its router gives up on s2. Every batch of the coordinator, of any rows, takes all leavers as
guestsAhead, and awaitLeavers waits for them with no limit. CONTROL=1 kills s2 just after the restock.
"""
import signal
import threading
import time

from crowd import CONTROL, FILLER, STOCK, Client, answer, cluster, connect, verdict
from rig import send

over, waits = threading.Event(), []


def shop(update: str, timed: bool) -> None:
    conn = connect(router)
    while not over.wait(0.01):
        began = time.time()
        for sql in ("BEGIN", update, "SELECT" if timed else "INSERT INTO orders DEFAULT VALUES RETURNING id", "COMMIT"):
            answer(conn, sql)
            time.sleep(0.01)
        if timed:
            waits.append(time.time() - began)


with cluster("shared,s1,s2", nodes=1) as c:
    router = c.routers()[0]
    connect(router).execute(STOCK + STOCK.replace("stock", "tickets") + "CREATE TABLE deliveries (qty int); CREATE TABLE orders (id serial)")
    c.split("inventory", "stock,orders", "s1")
    c.split("purchasing", "deliveries", "s2")
    s1, s2 = (connect(c.primary(store)["dsn"]) for store in ("s1", "s2"))
    crowd = [threading.Thread(target=shop, args=(FILLER.replace("stock", table), table == "tickets"), daemon=True) for table in ("stock", "tickets") * 6]
    for thread in crowd:
        thread.start()
    buyer, restock = Client(router), ("BEGIN", "UPDATE stock SET qty = qty + (SELECT 5) WHERE id = 0", "INSERT INTO deliveries SELECT 5")
    for _ in range(70):  # the router learns that these draw no ids
        time.sleep(0.04)
        [buyer(sql).result() for sql in (*restock, "COMMIT")]
    victims = c.pids(c.primary("s2")["name"])
    waits.clear()
    [buyer(sql).result() for sql in restock]
    decider = [pid for pid, in s1.execute("SELECT pid FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND usename = 'app' AND application_name !~ 'batch'")]
    send([] if CONTROL else decider, signal.SIGSTOP)  # for some milliseconds, to hit the moment
    committed = buyer("COMMIT", 0)
    while not committed.done() and not s2.execute("TABLE pg_prepared_xacts").fetchone():
        pass
    time.sleep(0.01)
    send(victims, signal.SIGKILL)
    send(decider, signal.SIGCONT)
    committed.result()
    time.sleep(3)
    over.set()
    [thread.join() for thread in crowd]
    verdict(max(waits) < 2, f"with s2 down, the slowest order for a ticket in the first store took {max(waits):.1f} s")
