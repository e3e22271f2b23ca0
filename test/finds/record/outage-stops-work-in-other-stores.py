#!/usr/bin/python3
# Expected to fail.
"""While one store is down, work that uses none of its tables and none of the rows that it has left in doubt fails with 40001, for as
long as the outage lasts. One commit in doubt stops every write to its other store's crossed tables. With none in doubt, large joins
of two healthy stores still fail.

With CONTROL=1 the store that goes down has never decided a transaction. The outage is the same.
"""
import pathlib
import signal
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

WORK = {
    "an insert into another table of the healthy store": "INSERT INTO shipments VALUES ({k})",
    "a transaction over two healthy stores, in other tables": "INSERT INTO parcels VALUES ({k} + 50); INSERT INTO shipments VALUES ({k} + 50)",
    "a read of other rows of the same table": "SELECT count(*) FROM invoices WHERE id > 100",
    "a join of the two healthy stores": "SELECT count(*) FROM parcels JOIN invoices USING (id)",
}


def with_descendants(pids: list[int]) -> list[int]:
    """Takes one listing, so that no id is old enough to have passed to another process."""
    pairs = [line.split() for line in subprocess.run(["ps", "-eo", "pid=,ppid="], text=True, capture_output=True).stdout.splitlines()]
    found = list(pids)
    for parent in found:
        found += [int(pid) for pid, ppid in pairs if int(ppid) == parent]
    return found


with cluster("shared,s1,s2") as c:
    dsns = c.routers()
    writer, client = connect(dsns[0]), connect(dsns[1])
    client.execute("""
        CREATE TABLE orders (id int PRIMARY KEY, n int); INSERT INTO orders VALUES (1, 0);
        CREATE TABLE invoices (id int PRIMARY KEY); CREATE TABLE shipments (id int PRIMARY KEY); CREATE TABLE parcels (id int PRIMARY KEY);
        INSERT INTO invoices SELECT generate_series(101, 5100); INSERT INTO parcels SELECT generate_series(101, 5100); ANALYZE""")
    c.split("billing", "invoices,shipments", "s1")
    c.split("orders", "orders", "s2")
    client.execute("INSERT INTO parcels VALUES (0); INSERT INTO shipments VALUES (0)")
    failed = []

    def try_work(when: str, k: int) -> None:
        print(when, flush=True)
        for what, sql in WORK.items():
            began, got = time.time(), answer(client, sql.format(k=k))
            print(f"  {what}: {got} after {time.time() - began:.1f} s", flush=True)
            if str(got).startswith("ERROR"):
                failed.append(f"{what}, {when}")

    for in_doubt in (False, True):
        order = "UPDATE orders SET n = n + 1 WHERE id = 1; INSERT INTO invoices VALUES ({})"
        if not CONTROL:
            writer.execute(order.format(1 + in_doubt))
        try_work("with every store up", 1 + 10 * in_doubt)
        supervisors = [n["pid"] for n in c.nodes("s2")]
        if in_doubt and not CONTROL:
            writer.execute("BEGIN; " + order.format(3))
        pids = with_descendants(supervisors)
        send(pids, signal.SIGSTOP)
        commit = threading.Thread(target=answer, args=(writer, "COMMIT"))
        commit.start()
        time.sleep(0.3)
        send(pids, signal.SIGKILL)
        time.sleep(12)
        try_work(f"12 s into the outage of s2, with {'one commit' if in_doubt else 'nothing'} in doubt", 2 + 10 * in_doubt)
        commit.join()
        if not in_doubt:
            c("dev", "up", "--dir", c.dir)
    verdict(not failed, f"expected all of it to succeed; these failed: {failed}")
