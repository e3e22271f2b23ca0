#!/usr/bin/python3
"""A client that bypasses the routers, and calls nextval while its sequence flips, gets no id that the new owner gives too. CONTROL=1 uses a router."""
import contextlib
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

drawn, stop = [], threading.Event()


def draw(dsn: str) -> None:
    with connect(dsn) as conn, contextlib.suppress(psycopg.Error):
        while not stop.wait(0.001):
            drawn.append(conn.execute("SELECT nextval('t_k_seq')").fetchone()[0])


with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE t (k serial)")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    drawer = threading.Thread(target=draw, args=[c.routers()[0] if CONTROL else c.primary("shared")["dsn"]])
    drawer.start()
    c("flip", "g", "--force")
    stop.set()
    drawer.join()
    following = db.execute("SELECT nextval('t_k_seq')").fetchone()[0]
    verdict(following > max(drawn), f"the client drew up to {max(drawn)}, and the next id is {following}")
