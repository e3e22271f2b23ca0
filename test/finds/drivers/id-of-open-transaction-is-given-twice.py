#!/usr/bin/python3
"""An id that RETURNING has shown, and that another session has stored in another store while its transaction was open, is not given
again after a failover. CONTROL=1 lets the log reach the standbys.
"""
# Expected to fail, by a race.
import pathlib
import signal
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

NEW_CART = "INSERT INTO carts DEFAULT VALUES RETURNING id"

with cluster("shared,s1", routers=1) as c:
    inserter, logger = connect(c.routers()[0]), connect(c.routers()[0])
    logger.execute("CREATE TABLE carts (id serial); CREATE TABLE log (cart int)")
    c.split("g", "log", "s1")
    pids = c.pids(c.primary("shared")["name"])
    senders = [p for p in pids if b"walsender" in pathlib.Path(f"/proc/{p}/cmdline").read_bytes()]
    inserter.execute("BEGIN; SELECT FROM carts")
    if not CONTROL:
        c.paused = senders
        send(senders, signal.SIGSTOP)
    if isinstance(cart := answer(inserter, NEW_CART), list):
        logger.execute("INSERT INTO log VALUES (%s)", cart[0])
    if CONTROL:
        logger.execute("CREATE TABLE flushes_the_log ()")
    send(pids, signal.SIGKILL)
    c.paused = []
    logged, next_cart = answer(logger, "TABLE log"), answer(connect(c.routers()[0]), NEW_CART)
    verdict(logged != next_cart, f"cart {logged} is in the log, and the next was {next_cart}")
