"""A statement across stores that is seen to wait for a lock, is let go, and is then cancelled from a direct connection."""
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from pair import pair
from rig import answer, connect, verdict

SCHEMA = "CREATE TABLE cart (id int); CREATE TABLE a_order (id int); INSERT INTO cart VALUES (1)"
COPY = "INSERT INTO a_order SELECT id FROM cart, pg_sleep(%s)"


def run(delays: Iterable[float], at_gate: bool) -> NoReturn:
    with pair(SCHEMA, s2="") as p, ThreadPoolExecutor(1) as pool:
        direct, locker, gate = (connect(p.cluster.primary("shared")["dsn"]) for _ in range(3))
        [(pid,)] = answer(p.ours, "SELECT pg_backend_pid()")
        p.ours.execute(COPY, (0,))

        def await_waiter(table: str) -> None:
            while not direct.execute("SELECT FROM pg_locks WHERE relation = %s::regclass AND NOT granted", (table,)).rowcount:
                time.sleep(0.005)

        for delay in delays:
            locker.execute("BEGIN; LOCK cart")
            gate.execute("BEGIN;" + "LOCK cleave.gate IN ROW EXCLUSIVE MODE" * at_gate)  # as a slow commit does
            copying = pool.submit(answer, p.ours, COPY, (5,))
            await_waiter("cart")
            locker.execute("ROLLBACK")
            if at_gate:
                await_waiter("cleave.gate")
            time.sleep(delay)
            direct.execute("SELECT pg_cancel_backend(%s)", (pid,))
            if (got := copying.result()) != "ERROR 57014":
                verdict(False, f"expected 57014, got {got}")
            gate.execute("ROLLBACK")
        verdict(True, "every cancel was heard")
