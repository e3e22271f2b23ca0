#!/usr/bin/python3
"""Times a copy, a backlog and the relay, with and without a key, at some rows and at ten times as many. See journal/one-gate.md.

Usage: CLEAVE=bin/cleave PORT=10000 ten_times.py ROWS RUNS
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "test/finds/moves"))
from movekit import begin, group, until
from rig import cluster, connect

least, runs = map(int, sys.argv[1:])
with cluster("shared,s1", nodes=1, routers=1) as c:
    db, owner, follower = connect(c.routers()[0]), connect(c.primary("shared")["dsn"]), connect(c.primary("s1")["dsn"])

    def relayed(since: float) -> float:
        xid, = owner.execute("SELECT max(xid)::text FROM cleave.outbox_" + str(id)).fetchone()
        assert until(lambda: follower.execute("""SELECT coalesce(pg_visible_in_snapshot(%s::xid8, applied), true) AND NOT EXISTS (TABLE cleave.loads)
            FROM cleave.streams WHERE group_id = %s""", (xid, id)).fetchone()[0], 3600, 0.02)
        return time.monotonic() - since

    for run in range(runs):
        for key in "PRIMARY KEY", "":
            for rows in least, 10 * least:
                name = f"t{run}_{len(key)}_{rows}"
                db.execute(f"CREATE TABLE {name} (id int {key}, n int, note text); INSERT INTO {name} SELECT i, 0, md5(i::text) FROM generate_series(1, {rows}) i")
                c("group", "create", name, "--owner", name, "--tables", name)
                id, = owner.execute("SELECT id FROM cleave.groups WHERE name = %s", (name,)).fetchone()
                move = begin(c, "move", name, "--to", "s1", "--rows-per-second", 300)  # a tenth of the rows change in the copy
                assert until(lambda: group(c, name)["rows_copied"], 600)
                db.execute(f"UPDATE {name} SET n = 1 WHERE id % 10 = 0")
                began = time.monotonic()
                c("throttle", name, 0)
                move.communicate()
                copy = time.monotonic() - began
                c("pause", name)
                time.sleep(0.5)
                db.execute(f"UPDATE {name} SET n = 2 WHERE id % 2 = 0")
                began = time.monotonic()
                c("resume", name)
                backlog = relayed(began)
                began = time.monotonic()
                for part in range(10):
                    db.execute(f"UPDATE {name} SET n = 3 WHERE id % 50 = {part}")
                print(f"{key or 'no key':12} {rows:9} rows: copy {copy:5.1f} s, backlog {backlog:5.1f} s, relay {relayed(began):5.1f} s", flush=True)
                c("abort", name)
                db.execute(f"TRUNCATE {name}")
