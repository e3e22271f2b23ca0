#!/usr/bin/python3
# Expected to fail.
"""While a copy has paused because its target's disk is down to the reserve, the mover goes on writing to that disk, at the rate of the application's writes and
with no bound, until the store stops. It takes no fault, only time. Breaks V7 ("the copy pauses before the disk fills") and B3.

Cause: batch.park (move/replicate/batch.go) adds every batch's keys to cleave.parked in the target, and two whole rows for each update of a table with no key.
It never calls session.awaitRoom, and nothing merges or caps those rows. The owner's outbox is trimmed meanwhile, so cleave.outbox_cap never applies either.
CONTROL=1 runs `cleave pause` too, which stops the relay.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import begin, group, until
from rig import CONTROL, answer, cluster, connect, verdict

MB, ROUNDS, ALLOWED = 1 << 20, 15, 64

with cluster("shared,s1", nodes=1, routers=1) as c:
    db, target = connect(c.routers()[0]), connect(c.primary("s1")["dsn"])
    db.execute("CREATE TABLE carts (visitor int, visits int, items text); INSERT INTO carts SELECT n, 0, repeat(md5(n::text), 25) FROM generate_series(1, 12000) n")
    target.execute("SET cleave.disk_reserve = ''; RESET cleave.disk_reserve")  # ALTER SYSTEM takes only a name that the session knows
    target.execute("ALTER SYSTEM SET cleave.disk_reserve = '1 PB'")
    target.execute("SELECT pg_reload_conf()")
    assert until(lambda: answer(target, "SHOW cleave.disk_reserve") == [("1 PB",)], 60)
    c("group", "create", "g", "--owner", "g", "--tables", "carts")
    move = begin(c, "move", "g", "--to", "s1")
    assert any("the disk of store s1 lacks" in line for line in move.stdout)
    if CONTROL:
        c("pause", "g")
        assert until(lambda: group(c)["paused"], 60)

    def size() -> int:
        return target.execute("SELECT pg_database_size(current_database())").fetchone()[0] // MB

    before = size()
    for _ in range(ROUNDS):
        db.execute("UPDATE carts SET visits = visits + 1")
        time.sleep(0.5)
    until(lambda: size() - before > 4 * ALLOWED, 10)
    grown, detail = size() - before, group(c)["detail"]
    move.kill()
    verdict(grown <= ALLOWED, f"expected a target with no room to grow by {ALLOWED} MB at most for a table of 11 MB, got {grown} MB, while the status says {detail!r}")
