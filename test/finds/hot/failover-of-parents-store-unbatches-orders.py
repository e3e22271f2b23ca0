#!/usr/bin/python3
"""An order stays deferred when the store of its parent fails over. Hundreds that each lock the hot row and commit alone take
seconds. CONTROL=1 leaves the primary alone.
"""
# Judges time.
import signal

from crowd import SELL, STOCK, heat
from rig import CONTROL, answer, cluster, connect, send, verdict

with cluster(routers=1) as c:
    dsn = c.routers()[0]
    buyer = connect(dsn)
    buyer.execute(STOCK + "CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1);"
                  "CREATE TABLE orders (customer int REFERENCES customers)")
    c.split("g", "stock,orders", "s1")
    store, primary = connect(c.primary("s1")["dsn"]), c.pids(c.primary("shared")["name"])

    def order(fault: bool) -> bool:
        """Says whether the hot row was left unlocked."""
        heat(dsn)
        buyer.execute("BEGIN"), buyer.execute(SELL)
        send(primary * fault, signal.SIGKILL)
        buyer.execute("INSERT INTO orders VALUES (1)")
        free = answer(store, "SELECT count(*) = 0 FROM pg_locks WHERE relation = 'stock'::regclass AND mode = 'RowExclusiveLock'")
        buyer.execute("COMMIT")
        return free == [(True,)]

    assert any(order(False) for _ in range(3)), "no order is deferred"
    free = order(not CONTROL)
    verdict(free, f"the order left its row {'free' if free else 'locked'}")
