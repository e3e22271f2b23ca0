#!/usr/bin/python3
"""An unlogged sequence whose CREATE is prepared at a failover can be used as soon as that is committed, although the new primary is
slow to write out its buffers. CONTROL=1 commits before the failover.
"""
import signal

from helpers import Background, titled, until
from rig import CONTROL, cluster, connect, send, verdict

with cluster("shared", routers=1) as c:
    old = c.primary("shared")
    with connect(old["dsn"]) as direct:
        direct.execute("BEGIN; CREATE UNLOGGED SEQUENCE tickets; PREPARE TRANSACTION 'late'")
        if CONTROL:
            direct.execute("COMMIT PREPARED 'late'")
    c.paused = [pid for n in c.nodes("shared") if n["name"] != old["name"] for pid in titled(n["postgres_pid"], "checkpointer")]
    send(c.paused, signal.SIGSTOP)
    c.kill(old["name"])
    new = until(lambda: [n for n in c.nodes("shared") if n["role"] == "primary"], 30, "no primary")[0]
    direct = connect(new["dsn"])
    pid = direct.info.backend_pid
    if not CONTROL:
        direct.execute("COMMIT PREPARED 'late'")
    draw = Background(lambda: direct.execute("SELECT nextval('tickets')").fetchall())
    with connect(new["dsn"]) as watcher:
        waits = f"SELECT FROM pg_locks WHERE NOT granted AND pid = {pid}"
        until(lambda: not draw.is_alive() or watcher.execute(waits).rowcount, 30, "the draw neither ends nor waits")
    c.resume()
    draw.join()
    verdict(draw.result == [(1,)], f"nextval gave {draw.result} {draw.message}")
