#!/usr/bin/python3
"""A first store that starts without its volumes is not asked about the commits whose answers were lost with the real one (P3, E1). One
spans stores, and one does not. CONTROL=1 leaves the nodes down until their volumes are there.
"""
import signal
import time
from collections.abc import Callable

from helpers import Background, Isolation, children, until
from rig import CONTROL, answer, cluster, connect, send, verdict


def on_all(work: Callable[[str], object]) -> None:
    for doing in [Background(lambda n=n: work(f"shared-{n}")) for n in (1, 2, 3)]:
        doing.join()


with cluster("shared,s1", routers=1) as c:
    dsn = c.routers()[0]
    across, alone = connect(dsn), connect(dsn)
    across.execute("CREATE TABLE orders (id int); CREATE TABLE invoices (id int); CREATE TABLE notes (id int)")
    c.split("g", "invoices", "s1")
    order = "INSERT INTO orders VALUES ({0}); NOTIFY makes_this_store_decide; INSERT INTO invoices VALUES ({0})"
    across.execute(order.format(0))
    store, isolation, data = connect(c.primary("shared")["dsn"]), Isolation(c, "shared"), c.dir / "data"
    standbys = [n for n in c.nodes("shared") if n["role"] != "primary"]
    across.execute("BEGIN; " + order.format(1))
    alone.execute("BEGIN; INSERT INTO notes VALUES (1)")

    isolation.cut()  # the power fails between the commits and their answers
    commits = [Background(lambda conn=conn: conn.execute("COMMIT").statusmessage) for conn in (across, alone)]
    while store.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = 'COMMIT'").rowcount < 2:
        if not all(commit.is_alive() for commit in commits):
            raise RuntimeError(f"a commit has not waited: {[commit.result for commit in commits]}")
        time.sleep(0.002)
    send([pid for n in standbys for pid in (n["pid"], n["postgres_pid"], *children(n["postgres_pid"]))], signal.SIGKILL)
    isolation.lose()

    if not CONTROL:
        on_all(lambda name: (data / name).rename(c.dir / name))
        on_all(c.start)
    for commit in commits:
        commit.join()
    if not CONTROL:
        on_all(c.kill)
        on_all(lambda name: ((data / name).rename(c.dir / f"empty-{name}"), (c.dir / name).rename(data / name)))
    on_all(c.start)

    def count(table: str) -> object:
        got = answer(connect(dsn), f"SELECT count(*) FROM {table} WHERE id = 1")
        return got != "ERROR 40001" and got

    rows, told = [until(lambda: count(table), 30, "no store") for table in ("orders", "invoices", "notes")], [commit.result for commit in commits]
    verdict(rows[0] == rows[1] and ([(1,)], "ERROR 40001") not in zip(rows[1:], told), f"the commits got {told}, and orders, invoices and notes have {rows}")
