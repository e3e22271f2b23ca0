#!/usr/bin/python3
# Expected to fail, by a race.
"""Writes to a logged table go on while a stopping primary hands over a large unlogged one. CONTROL=1 leaves that small."""
import contextlib
import os
import signal

from helpers import Background, until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared", routers=1) as c:
    dsn, old = c.routers()[0], c.primary("shared")
    connect(dsn).execute("CREATE UNLOGGED TABLE carts (id int); INSERT INTO carts VALUES (1); CREATE TABLE orders (id int)")
    direct = connect(old["dsn"])
    (segment,), = answer(direct, "SELECT current_setting('data_directory') || '/' || pg_relation_filepath('carts') || '.9'")
    if not CONTROL:
        os.mkfifo(segment)  # a file that takes long to send
    os.kill(old["pid"], signal.SIGTERM)
    until(lambda: answer(direct, "SELECT 1") != [(1,)], 120, "the primary does not stop")
    write = Background(lambda: until(lambda: answer(connect(dsn), "INSERT INTO orders VALUES (1)") == "INSERT 0 1", 120, "no write"))
    write.join(2)
    waited = write.is_alive()
    with contextlib.suppress(OSError):
        os.close(os.open(segment, os.O_WRONLY | os.O_NONBLOCK))
    verdict(not waited, f"the write waited for the hand-over: {waited}")
