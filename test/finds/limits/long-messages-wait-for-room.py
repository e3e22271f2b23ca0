#!/usr/bin/python3
"""Two statements with parameters of 115 MB wait for a row, and so keep all the router's room for such values. Others as long wait in their sockets.

They can be cancelled and time out, and their sessions go on. Shorter ones pass them. The row's holder gets 53200 for one, in place of a deadlock.
Rows and COPY data as long take no room at all. A router used to read them all, and to copy each twice.
"""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from memory import answer, cluster, connect, peak, router_pid, verdict

SIZE = 115_000_000
VALUE, LENGTH = b"x" * SIZE, "SELECT length(%b::bytea)"

with cluster("shared", nodes=1, routers=1) as c, ThreadPoolExecutor() as pool:
    holder, other, *blocked = (connect(c.routers()[0], prepare_threshold=None) for _ in range(4))
    pid, got = router_pid(c), {}
    holder.execute("CREATE TABLE doc (id int PRIMARY KEY, size int); INSERT INTO doc VALUES (1, 0); CREATE TABLE line (body text)")

    before = peak(pid)
    got["a long row"] = other.execute("SELECT 1, repeat('xy', %s), 2", [SIZE // 2]).fetchall() == [(1, "xy" * (SIZE // 2), 2)]
    other.pgconn.exec_(b"COPY line FROM STDIN")
    other.pgconn.nonblocking = 0
    other.pgconn.put_copy_data((b"x" * 9999 + b"\n") * (SIZE // 10_000))
    other.pgconn.put_copy_end()
    while other.pgconn.get_result():
        pass
    other.pgconn.nonblocking = 1
    got["long COPY data"] = answer(other, "SELECT sum(length(body) + 1) FROM line") == [(SIZE,)]
    got["neither is held"] = peak(pid) - before < SIZE >> 20

    holder.execute("BEGIN; UPDATE doc SET size = 1")
    updates = [pool.submit(answer, conn, "UPDATE doc SET size = length(%b::bytea)", [VALUE]) for conn in blocked]
    deadline = time.monotonic() + 120
    while answer(other, "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE 'UPDATE doc%'") != [(2,)]:
        if time.monotonic() > deadline:
            holder.execute("ROLLBACK")
            verdict(False, "the updates have not both reached the store")
        time.sleep(0.05)

    got["a shorter one passes"] = answer(other, LENGTH, [VALUE[:3_000_000]]) == [(3_000_000,)]
    other.execute("SET statement_timeout = '3s'")
    got["a timeout"] = answer(other, LENGTH, [VALUE]) == "ERROR 57014"
    other.execute("RESET statement_timeout")
    cancelled = threading.Event()

    def keep_cancelling() -> None:
        while not cancelled.wait(1):
            other.cancel()

    canceller = pool.submit(keep_cancelling)
    got["a cancel"] = answer(other, LENGTH, [VALUE]) == "ERROR 57014"
    cancelled.set()
    canceller.result()

    patient = pool.submit(answer, other, LENGTH, [VALUE])
    got["no deadlock"] = answer(holder, LENGTH, [VALUE]) == "ERROR 53200"
    holder.execute("ROLLBACK")
    got["the rest succeed"] = [f.result() for f in [*updates, patient]] + [answer(holder, "TABLE doc")] == ["UPDATE 1", "UPDATE 1", [(SIZE,)], [(1, SIZE)]]
    verdict(all(got.values()), f"{got}")
