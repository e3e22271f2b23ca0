#!/usr/bin/python3
"""An acknowledged write is never lost (P1), and DDL through a router works during a move (copying.md: Schema changes).

A group is moved back to the first store. While that is being set up, the application rotates one of its tables: ALTER TABLE log RENAME TO log_old;
CREATE TABLE log (LIKE log_old). The new table is in no group, so it lives in the first store, and takes rows there. The move must leave it alone.
A backup makes the window wide: the mover and the rotation both queue behind its lock, in that order. The script holds that lock itself.
CONTROL=1 rotates after the move has been set up.
"""
import pathlib
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CLEAVE, CONTROL, answer, cluster, connect, verdict

ROTATE = "ALTER TABLE log RENAME TO log_old; CREATE TABLE log (LIKE log_old INCLUDING ALL); INSERT INTO log SELECT generate_series(101, 110)"
DDL_LOCK = """SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 1
    AND (classid::int8 << 32 | objid::int8) = hashtextextended('cleave ddl', 0)"""

with cluster(nodes=1, routers=1) as c:
    db, watcher = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])

    def await_queue(length: int) -> None:
        deadline = time.monotonic() + 20
        while watcher.execute(DDL_LOCK).fetchone()[0] < length:
            assert time.monotonic() < deadline, f"no queue of {length}"
            time.sleep(0.005)

    db.execute("CREATE TABLE log (id int PRIMARY KEY); INSERT INTO log VALUES (1)")
    c.split("g", "log", "s1")
    with connect(c.primary("shared")["dsn"]) as backup:
        backup.execute("SELECT pg_advisory_lock(hashtextextended('cleave ddl', 0))")
        move = subprocess.Popen([CLEAVE, "move", "g", "--to", "shared"], env=c.env, stderr=subprocess.DEVNULL)
        await_queue(2)
        rotated = []
        rotation = threading.Thread(target=lambda: rotated.append(answer(db, ROTATE)))
        if not CONTROL:
            rotation.start()
            await_queue(3)
    print("move:", move.wait(60))
    if CONTROL:
        rotation.start()
    rotation.join()
    assert not rotated[0].startswith("ERROR")
    got = answer(db, "SELECT count(*) FROM log")
    verdict(got == [(10,)], f"10 rows were acknowledged, and the table has {got}")
