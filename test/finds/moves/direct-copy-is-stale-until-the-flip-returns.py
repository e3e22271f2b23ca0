#!/usr/bin/python3
"""Once the new owner has taken a write, no direct client of the old store reads the table or its sequence. The mover is paused just after the take-over.
CONTROL=1 lets the flip return first."""
import contextlib
import os
import pathlib
import subprocess
import sys
import tempfile

sys.dont_write_bytecode = True
import psycopg
from common import until
from rig import CLEAVE, CONTROL, cluster, connect, verdict

with tempfile.TemporaryDirectory() as folder:
    os.environ["CLEAVE_CRASHPOINTS"], armed = folder, pathlib.Path(folder, "flip.take-over")
    with cluster("shared,s1", nodes=1, routers=1) as c:
        db, old, stale = connect(c.routers()[0]), c.primary("shared")["dsn"], []
        db.execute("CREATE TABLE t (k serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES")
        c("group", "create", "g", "--owner", "g", "--tables", "t")
        c("dev", "stop", "mover-2", "--dir", c.dir)
        c("move", "g", "--to", "s1")
        planned, still_open = connect(old), connect(old)
        planned.execute("PREPARE q AS TABLE t_k_seq; EXECUTE q")
        still_open.execute("BEGIN; PREPARE q AS TABLE t_k_seq; EXECUTE q")
        if CONTROL:
            c("flip", "g")
        else:
            c.paused += c.pids("mover-1")
            armed.write_text("pause")
            flip = subprocess.Popen([CLEAVE, "flip", "g"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            assert until(lambda: not armed.exists(), 120)
            flip.kill()
        db.execute("UPDATE t SET k = DEFAULT")
        for source in "(TABLE t)", "t", "(TABLE t_k_seq)", "(SELECT last_value FROM pg_sequences WHERE sequencename = 't_k_seq')":
            with contextlib.suppress(psycopg.Error), connect(old) as direct, direct.cursor().copy(f"COPY {source} TO STDOUT") as copy:
                stale.append((source, list(copy.rows())))
        for direct in planned, still_open:
            with contextlib.suppress(psycopg.Error):
                stale.append(direct.execute("EXECUTE q").fetchall())
        verdict(not stale, f"expected the old store to refuse all, got {stale}")
