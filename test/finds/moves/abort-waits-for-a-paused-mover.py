#!/usr/bin/python3
"""An abort ends, and leaves nothing, although the mover is paused with its transactions open. CONTROL=1 lets that mover go on."""
import os
import pathlib
import signal
import tempfile

from common import run, until
from rig import CONTROL, answer, cluster, connect, send, verdict

with tempfile.TemporaryDirectory() as folder:
    (armed := pathlib.Path(folder)).chmod(0o777)
    os.environ["CLEAVE_CRASHPOINTS"] = folder
    with cluster("shared,s1", nodes=1, routers=1) as c:
        db = connect(c.routers()[0])
        db.execute("CREATE TABLE t (k int PRIMARY KEY)")
        c("group", "create", "g", "--owner", "g", "--tables", "t")
        c("move", "g", "--to", "s1")
        (armed / "relay.applied").write_text("pause")
        db.execute("TRUNCATE t; INSERT INTO t VALUES (1)")
        assert until(lambda: list(armed.glob("relay.applied.*")), 60)
        c.paused.append(int(next(armed.glob("relay.applied.*")).suffix[1:]))
        if CONTROL:
            assert until(lambda: ") T " in pathlib.Path(f"/proc/{c.paused[0]}/stat").read_text(), 60)
            send(c.paused, signal.SIGCONT)
        aborted = run(c, "abort", "g")
        left = [answer(connect(c.primary(name)["dsn"]), "SELECT count(*) FROM cleave.captures") for name in ("shared", "s1")]
        db.execute("SET lock_timeout = '20s'")
        migration = answer(db, "ALTER TABLE t ADD n int")
        verdict(aborted and left == [[(0,)]] * 2 and migration == "ALTER TABLE", f"the stores keep {left} captures, and a migration gave {migration}")
