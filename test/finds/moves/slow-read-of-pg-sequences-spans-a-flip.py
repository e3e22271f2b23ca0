#!/usr/bin/python3
"""A read of pg_sequences that a flip overtakes gives a sequence's true value or an error, and never shows it used up.
CONTROL=1 leaves the flips out.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

VALUE = "SELECT last_value FROM pg_sequences WHERE sequencename = 't_id_seq'"
with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(1) as pool:
    door, slow, paged = (connect(c.routers()[0]) for _ in range(3))
    direct = connect(c.primary("shared")["dsn"])
    door.execute("CREATE TABLE t (id serial); INSERT INTO t DEFAULT VALUES; CREATE TABLE door ()")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    got = {}

    paged.execute(f"BEGIN; DECLARE held CURSOR WITH HOLD FOR {VALUE}")
    flip = pool.submit(c, "status" if CONTROL else "flip", *([] if CONTROL else ["g", "--force"]))
    until = time.monotonic() + 2  # a flip may wait for the commit
    while not flip.done() and time.monotonic() < until:
        time.sleep(0.05)
    committed = answer(paged, "COMMIT")
    got["a cursor WITH HOLD"] = answer(paged, "FETCH held") if committed == "COMMIT" else committed
    flip.result()
    paged.execute("CLOSE ALL")
    if not CONTROL:
        c("reverse", "g")

    door.execute("BEGIN; LOCK door")
    read = pool.submit(answer, slow, VALUE + " AND NOT EXISTS (TABLE door)")
    while not direct.execute("SELECT FROM pg_locks WHERE relation = 'door'::regclass AND NOT granted").rowcount:
        assert not read.done(), read.result()
        time.sleep(0.02)
    paged.execute(f"BEGIN; DECLARE plain CURSOR FOR {VALUE}")
    if not CONTROL:
        c("flip", "g", "--force")
    door.execute("COMMIT")
    got["a query"], got["a cursor"] = read.result(), answer(paged, "FETCH plain")
    right = [[(1,)]] + ([] if CONTROL else ["ERROR 40001", "ERROR 0A000"])
    verdict(all(one in right for one in got.values()), f"last_value is 1, and the reads gave {got}")
