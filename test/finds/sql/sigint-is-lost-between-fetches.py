#!/usr/bin/python3
# Expected to fail.
"""A SIGINT to the process that pg_backend_pid() names does not stop a join that is waiting in another store.

Promise: T1. Cause: that process is idle then, and PostgreSQL drops the signal. CONTROL=1 has the join wait in the first store.
"""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from pair import pair
from rig import CONTROL, answer, connect, verdict

STORE, TABLE = ("shared", "cart") if CONTROL else ("s1", "a_order")

with pair("CREATE TABLE cart (id int); CREATE TABLE a_order (id int)", s2="") as p, ThreadPoolExecutor(1) as pool:
    locker = connect(p.cluster.primary(STORE)["dsn"])
    [(pid, _)] = answer(p.ours, "SELECT pg_backend_pid(), set_config('lock_timeout', '5s', false)")
    locker.execute(f"BEGIN; LOCK {TABLE}")
    join = pool.submit(answer, p.ours, "SELECT count(*) FROM cart, a_order")
    while not locker.execute("SELECT FROM pg_locks WHERE relation = %s::regclass AND waitstart < clock_timestamp() - interval '1 s'", [TABLE]).rowcount:
        assert not join.done(), join.result()
        time.sleep(0.01)
    os.kill(pid, signal.SIGINT)
    verdict(join.result() == "ERROR 57014", f"expected 57014, got {join.result()}")
