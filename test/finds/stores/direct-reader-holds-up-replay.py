#!/usr/bin/python3
"""A standby's client asks for a long answer and does not read it. The standby still replays a TRUNCATE of that table."""
import select
import time

from helpers import until
from rig import answer, cluster, connect, verdict

with cluster("shared", routers=1) as c:
    writer, dsn = connect(c.routers()[0]), next(n["dsn"] for n in c.nodes("shared") if n["role"] != "primary")
    writer.execute("CREATE TABLE sale AS SELECT generate_series(1, 20); CREATE TABLE done ()")
    reader, watch = connect(dsn), connect(dsn)
    until(lambda: answer(watch, "SELECT 1 FROM done") == [], 60, "no table on the standby")
    reader.pgconn.send_query(b"SELECT repeat('x', 5000000) FROM sale")
    assert select.select([reader], [], [], 60)[0], "the answer does not begin"
    writer.execute("TRUNCATE sale; INSERT INTO done DEFAULT VALUES")
    end = time.monotonic() + 30
    while not (replayed := answer(watch, "SELECT 1 FROM done")) and time.monotonic() < end:
        time.sleep(0.1)
    reader.close()
    verdict(replayed == [(1,)], f"expected the standby to replay the commit, got {replayed}")
