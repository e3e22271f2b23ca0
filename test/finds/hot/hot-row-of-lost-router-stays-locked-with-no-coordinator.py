#!/usr/bin/python3
# Judges time.
"""While no coordinator runs, routers free a lost router's lock on a hot row, also if a prepared transaction has it. The control makes no table hot."""
import time
from concurrent.futures import wait

from crowd import SELL, STOCK, Client, heat
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    lost, other = c.routers()
    connect(other).execute(STOCK + "CREATE TABLE b (n int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
    c.split("g", "stock", "s1")
    store, rival, late = connect(c.primary("s1")["dsn"]), connect(other), []
    for n in (1, 2):
        c("dev", "stop", f"coordinator-{n}", "--dir", c.dir)
    for case in ("open", "prepared"):
        holder, shopper = Client(lost), Client(other)
        if not CONTROL:
            heat(other)
        holder("BEGIN")
        if case == "prepared":
            rival.execute("BEGIN; INSERT INTO b VALUES (1)")  # keeps the commit between its two phases
            holder("INSERT INTO b VALUES (1); NOTIFY makes_this_store_decide").result(10)
        holder("SELECT qty FROM stock WHERE id = 1 FOR UPDATE").result(10)
        holder(SELL).result(10)
        if case == "prepared":
            commit = holder("COMMIT", 0)
            while not store.execute("TABLE pg_prepared_xacts").rowcount:
                assert not wait([commit], 0.05).done, "nothing was prepared"
        c.pause("router-1") if case == "open" else c.kill("router-1")
        rival.execute("ROLLBACK" if case == "prepared" else "SELECT")
        start = time.monotonic()
        answers = [shopper(sql, 0) for sql in ("BEGIN", SELL, "COMMIT")]
        late += [case] * bool(wait(answers, 8).not_done or answers[-1].result() != "COMMIT")
        print(case, [a.result() if a.done() else "still waiting" for a in answers], f"after {time.monotonic() - start:.1f} s", flush=True)
        c.resume()
        holder("ROLLBACK", 3)
        wait(answers, 2)
    verdict(not late, f"checkouts that had not bought the lost router's row after 8 s: {late}")
