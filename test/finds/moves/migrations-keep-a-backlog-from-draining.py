#!/usr/bin/python3
"""A backlog never drains while migrations of its table come more often than the drain takes, so no flip or reversal can be made.
With minutes of writes behind, one migration in that many minutes does it. P5's flip never comes.

Here the relay is held whenever it is about to write rows, until a migration has passed. It is let alone only after the follower has
kept some work. So migrations always come before the whole backlog could have been written, on any machine."""
import os
import pathlib
import signal
import sys
import tempfile
import time
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

ROWS = 120_000
IN_VAIN = 8  # migrations in a row after which the follower has kept nothing
HANG = 240  # seconds in which nothing at all happens

with tempfile.TemporaryDirectory() as points:
    os.environ["CLEAVE_CRASHPOINTS"], armed = points, pathlib.Path(points, "relay.piece")
    with cluster("shared,s1", nodes=1, routers=1) as c:
        admin = connect(c.routers()[0])
        admin.execute("CREATE TABLE orders (id uuid PRIMARY KEY, number text UNIQUE, customer int); CREATE INDEX ON orders (customer)")
        c("group", "create", "g", "--owner", "g", "--tables", "orders")
        c("move", "g", "--to", "s1")
        c("pause", "g")
        while "paused;" not in c.status()["groups"][0]["detail"]:
            time.sleep(0.1)
        follower = connect(c.primary("s1")["dsn"])

        def kept() -> Any:
            """The follower's position, and how many keys before it are still to be read."""
            return follower.execute("""SELECT applied::text, (SELECT count(*) FROM cleave.parked) + (SELECT count(*) FROM cleave.missing)
                FROM cleave.streams""").fetchone()

        def arm() -> None:
            if not CONTROL:
                pathlib.Path(points, "next").write_text("wait")
                pathlib.Path(points, "next").rename(armed)

        def held() -> list[pathlib.Path]:
            return list(pathlib.Path(points).glob("relay.piece.*"))

        start, _ = kept()
        admin.execute(f"INSERT INTO orders SELECT gen_random_uuid(), md5(g::text), hashint4(g) FROM generate_series(1, {ROWS}) g")
        arm()
        c("resume", "g")
        left, migrations, in_vain, news = ROWS + 1, 0, 0, time.monotonic()
        while left:
            position, keys = kept()
            if position != start and keys < left:
                print(f"  {keys} keys are left after {migrations} migrations", flush=True)
                left, in_vain, news = keys, 0, time.monotonic()
                if not held():
                    arm()
            elif holds := held():
                if in_vain == IN_VAIN:
                    verdict(False, f"expected the follower to keep some of its work, got none kept through {IN_VAIN} migrations")
                migrations, in_vain = migrations + 1, in_vain + 1
                admin.execute(f"ALTER TABLE orders ADD COLUMN c{migrations} int")
                holds[0].unlink()
                if position == start:
                    arm()
                os.kill(int(holds[0].suffix[1:]), signal.SIGCONT)
                news = time.monotonic()
            elif time.monotonic() - news > HANG:
                verdict(False, f"expected the backlog to drain, got {left} keys left and {c.status()['groups'][0]['detail']!r}")
            time.sleep(0.05)
        armed.unlink(missing_ok=True)
        while holds := held():
            holds[0].unlink()
            os.kill(int(holds[0].suffix[1:]), signal.SIGCONT)
        digest = "SELECT count(*), sum(hashtext(o::text)) FROM orders o"
        expected = admin.execute(digest).fetchone()
        c("flip", "g")
        got = admin.execute(digest).fetchone()
        verdict(got == expected and (CONTROL or migrations > 1), f"expected {expected} after the flip, got {got} through {migrations} migrations")
