#!/usr/bin/python3
# Expected to fail.
"""A restore point falls in a flip, after the new owner has taken over and before the old copy is retired. In the restored cluster nothing ever retires it. The
`cleave move` that the manual asks for never ends, nor does `reverse`, no relay runs, and `status` lists no problem. The mover is held at that step only so that the
point falls there; no fault is needed. CONTROL=1 takes the point just after the flip.

Breaks R7 and R8. Cause: move/mover/expand.go, worker.prepare, pairs the old owner as a follower without cutover.Conclude, so pair gets fence.ErrLost for ever from a
record that is still `handed`. Routers rescue only a group that has no owner.
"""
import os
import signal
import subprocess
import threading

from archivekit import repository, restore, say, start_archive, try_point, until
from rig import CLEAVE, CONTROL, answer, cluster, connect, send, verdict


def run(*argv, limit):
    try:
        done = c(*argv, check=False, timeout=limit)
        return done.stderr.strip()[-300:] if done.returncode else "done"
    except subprocess.TimeoutExpired:
        return f"no end in {limit} s"


def keep_busy():
    """A router with no work is slow to hear of the new owner, and then finishes the flip itself."""
    conn = connect(dsn)
    while not taken.wait(0.02):
        answer(conn, "TABLE orders")


with repository() as conf:
    points = conf.parent
    os.environ["CLEAVE_CRASHPOINTS"] = str(points)
    with cluster(nodes=1, routers=1) as c:
        dsn = c.routers()[0]
        connect(dsn).execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
        start_archive(c, conf)
        c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
        c("move", "orders", "--to", "s1")
        until(lambda: try_point(c))
        taken = threading.Event()
        threading.Thread(target=keep_busy, daemon=True).start()
        if CONTROL:
            c("flip", "orders")
            point = until(lambda: try_point(c))
        else:
            (points / "flip.take-over").write_text("wait")
            with subprocess.Popen([CLEAVE, "flip", "orders"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
                mover = int(until(lambda: next(points.glob("flip.take-over.*"))).suffix[1:])
                point = until(lambda: try_point(c))
                say("the old owner at the point:", answer(connect(c.primary("shared")["dsn"]), "SELECT state FROM cleave.authority WHERE peer <> ''"))
                send([mover], signal.SIGCONT)
        taken.set()
        assert restore(c, conf, point) is None
        connect(dsn).execute("INSERT INTO orders VALUES (2)")
        got = run("move", "orders", "--to", "s1", limit=45)
        status = c.status()
        say([(g["phase"], g["detail"]) for g in status["groups"]], status["problems"], status["warnings"])
        verdict(got == "done", f"expected the repeated move to verify and end, got: {got}")
