#!/usr/bin/python3
"""A backup that runs while a copy into the first store ends is refused, or has the table's keys."""
import pathlib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import restore, until
from rig import CLEAVE, CONTROL, answer, cluster, connect, plain, verdict

INDEXES = "SELECT indexname::text FROM pg_indexes WHERE tablename = 'orders' ORDER BY 1"
MOVES = 8

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as target:
    ours = connect(c.routers()[0])
    ours.execute("".join(f"CREATE TABLE other_{n} (id serial PRIMARY KEY);" for n in range(420)))
    ours.execute("""CREATE TABLE orders (id int PRIMARY KEY, number int UNIQUE);
        INSERT INTO orders SELECT i, i FROM generate_series(1, 20000) i""")
    c.split("orders", "orders", "s1")
    expected, script, refused = answer(ours, INDEXES), c.dir.parent / "backup.sql", 0
    for move in range(1, MOVES + 1):
        mover = subprocess.Popen([CLEAVE, "move", "orders", "--to", "shared", "--rows-per-second", "4000"],
                                 env=c.env, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        assert until(lambda: any(g["phase"] == "following" or g["phase"] == "copying" and g["rows_copied"] for g in c.status()["groups"]))
        if CONTROL:
            mover.wait()
        deadline = time.monotonic() + 60
        while c("backup", script, check=False).returncode:
            refused += 1
            assert time.monotonic() < deadline
        mover.wait()
        if "orders_pkey" not in script.read_text() or "orders_number_key" not in script.read_text():
            break
        c("abort", "orders")
    done = restore(target, script)
    restored = connect(target)
    got = answer(restored, INDEXES)
    print(f"move {move}, after {refused} refused backups; restore: exit {done.returncode}; a duplicate:", answer(restored, "INSERT INTO orders VALUES (1, 1)"))
    verdict(done.returncode == 0 and got == expected, f"expected the indexes {expected}, got {got}")
