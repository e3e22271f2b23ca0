#!/usr/bin/python3
"""`cleave group apply --move` beside slow writers goes through, or advises --evict and then does. CONTROL=1 makes the writers quick."""
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

stop = threading.Event()


def write(dsn: str, delay: float) -> None:
    with connect(dsn) as conn:
        stop.wait(delay)
        while not stop.is_set():
            answer(conn, f"BEGIN; INSERT INTO t VALUES (1); SELECT pg_sleep({0.01 if CONTROL else 1.5}); COMMIT")
            if conn.info.transaction_status:
                conn.execute("ROLLBACK")


with cluster(nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE t (k int); CREATE TABLE u (k int)")
    c.split("g", "u", "s1")
    writers = [threading.Thread(target=write, args=[c.routers()[0], n / 2], daemon=True) for n in range(3)]
    for writer in writers:
        writer.start()
    (file := c.dir / "groups.yaml").write_text("version: 1\ngroups:\n  - {name: g, owner: g, tables: [t, u]}\n")
    done = c("group", "apply", file, "--move", check=False, timeout=80)
    if done.returncode and "--evict" in done.stderr:
        print(done.stderr[-400:])
        done = c("group", "apply", file, "--move", "--evict", check=False, timeout=80)
    stop.set()
    for writer in writers:
        writer.join()
    verdict(done.returncode == 0, f"it exited {done.returncode}: {done.stderr.strip()[-200:]}")
