#!/usr/bin/python3
"""A store computes a small join's stamp when it plans the check, and keeps it with the plan. A join that has waited behind a change of its table,
which no event trigger saw, must not go on with the old column types. The control changes nothing."""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, unwatched, verdict

JOIN = "SELECT h.price::text, d.price::text FROM head h JOIN detail d USING (id) WHERE h.id = 1"

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor() as threads:
    client = connect(c.routers()[0])
    client.execute("""CREATE TABLE head (id int PRIMARY KEY, price numeric(9, 1)); CREATE TABLE detail (LIKE head INCLUDING ALL);
        INSERT INTO head VALUES (1, 1.5); INSERT INTO detail VALUES (1, 1.5)""")
    c.split("g", "detail", "s1")
    for _ in range(30):  # until the store keeps a plan
        answer(client, JOIN)
    owner, watcher = connect(c.primary("s1")["dsn"]), connect(c.primary("s1")["dsn"])
    owner.execute("BEGIN; LOCK detail")
    if not CONTROL:
        unwatched(owner, "ALTER TABLE detail ALTER price TYPE numeric(9, 3) USING 1.234")
    waiting = threads.submit(answer, client, JOIN)
    while not waiting.done() and answer(watcher, "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'relation' LIMIT 1") != [(1,)]:
        time.sleep(0.01)
    owner.execute("COMMIT")
    got, right = [waiting.result(), *(answer(client, JOIN) for _ in range(3))], [("1.5", "1.5" if CONTROL else "1.234")]
    verdict(all(one == right or str(one).startswith("ERROR") for one in got), f"expected {right} or an error, got {got}")
