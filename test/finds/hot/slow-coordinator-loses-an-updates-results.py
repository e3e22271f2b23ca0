#!/usr/bin/python3
# Judges time.
"""An update gets what it returns, although its router gave up on a coordinator that stood still between the commit and its reply."""
import os
import pathlib
import signal
import tempfile

from crowd import SELL, STOCK, Client, heat
from rig import cluster, connect, send, verdict
from turns import until

with tempfile.TemporaryDirectory() as folder:
    os.environ["CLEAVE_CRASHPOINTS"], points = folder, pathlib.Path(folder)
    with cluster("shared", nodes=1, routers=1) as c:
        router, log = c.routers()[0], c.dir / "logs/router-1.log"
        connect(router).execute(STOCK)
        heat(router)
        losses = log.read_text().count("lost a coordinator")
        (points / "hot.decided").write_text("pause")
        sold = Client(router)(SELL + " RETURNING qty", 0)
        try:
            until(lambda: log.read_text().count("lost a coordinator") > losses, "the router never gave up on the coordinator")
        finally:
            send([int(hit.suffix[1:]) for hit in points.glob("hot.decided.*")], signal.SIGCONT)
        verdict(sold.result() == [(999,)], f"the update returned {sold.result()}")
