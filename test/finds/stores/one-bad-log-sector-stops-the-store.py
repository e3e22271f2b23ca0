#!/usr/bin/python3
"""After a power loss, a node whose log is unreadable between its checkpoint's redo point and record does not keep the store down."""
import pathlib
import sys
import signal
import threading
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

SEGMENT = 4 << 20

with cluster("shared") as c:
    dsn = c.routers()[0]
    conn = connect(dsn)
    conn.execute("CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE other AS SELECT g, repeat('x', 500) FROM generate_series(1, 50000) g")
    primary, names = c.primary("shared"), [n["name"] for n in c.nodes("shared")]
    direct = connect(primary["dsn"])
    for _ in range(20):  # a checkpoint can end before the writer has had a turn
        checkpoint = threading.Thread(target=direct.execute, args=["CHECKPOINT"])
        checkpoint.start()
        while checkpoint.is_alive():
            conn.execute("INSERT INTO other SELECT g, repeat('x', 500) FROM generate_series(1, 20) g")
        redo, record, timeline = map(int, direct.execute("SELECT redo_lsn - '0/0', checkpoint_lsn - '0/0', timeline_id FROM pg_control_checkpoint()").fetchone())
        if record - redo >= 4 * 8192:
            break
        conn.execute("UPDATE other SET g = g")
    else:
        raise RuntimeError("too little log was written during the checkpoint")
    for k in range(100):
        conn.execute("INSERT INTO t VALUES (%s)", [k])

    everything = [pid for name in names for pid in c.pids(name)]
    send(everything, signal.SIGSTOP)
    send(everything, signal.SIGKILL)
    for name in names:
        c("dev", "stop", name, "--dir", c.dir)
    if not CONTROL:
        at = (redo + record) // 2 // 8192 * 8192 + 4096
        with open(c.dir / "data" / primary["name"] / "data" / "pg_wal" / f"{timeline:08X}{at >> 32:08X}{at % (1 << 32) // SEGMENT:08X}", "r+b") as segment:
            segment.seek(at % SEGMENT)
            segment.write(bytes(512))
    for _ in range(30):  # as the packaged unit does with a process that ends
        for name in names:
            c.start(name)
        time.sleep(1)
    print([(n["name"], n["role"], n["term"], n.get("detail")) for n in c.nodes("shared")])
    got = answer(conn, "SELECT count(*) FROM t")
    verdict(got == [(100,)], f"expected the 100 acknowledged rows, got {got}")
