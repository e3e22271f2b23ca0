#!/usr/bin/python3
# Judges time.
"""Writes go on within 2 s when a primary's streams break after the secret has changed. A jump of its clock breaks them all."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared", routers=1) as c:
    file, secret = c.dir / "cluster.yaml", c.dir / "secret"
    c("dev", "down", "--dir", c.dir)
    line = next(line for line in file.read_text().splitlines() if line.startswith("secret: "))
    secret.touch(0o600)
    secret.write_text(line.removeprefix("secret: "))
    file.write_text(file.read_text().replace(line, "secret_file: secret"))
    c("dev", "up", "--dir", c.dir)
    if not CONTROL:
        c("rotate-secret", timeout=600)
    app, direct = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
    app.execute("CREATE TABLE t (n int)")
    began = time.monotonic()
    ended = direct.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_replication WHERE sync_state = 'quorum'").fetchall()
    assert ended == [(True,)] * 2
    for _ in range(10):
        app.execute("INSERT INTO t VALUES (1)")
    took = time.monotonic() - began
    verdict(took < 1.8, f"the writes took {took:.2f} s")
