#!/usr/bin/python3
"""Unlogged sequences work from a new primary's first moment, although much log has followed their CREATE, and one of those is still prepared."""
import contextlib
import time

from helpers import Background, until
import psycopg
from rig import answer, cluster, connect, verdict


def draw_at_once(standby: psycopg.Connection) -> object:
    standby.execute("SET synchronous_commit = local")  # or it would wait for the other to follow
    while not over:
        with contextlib.suppress(psycopg.errors.ReadOnlySqlTransaction):
            standby.execute("COMMIT PREPARED 'late'")
            return answer(standby, "SELECT nextval('in_doubt'), nextval('committed')")
        time.sleep(0.001)
    return None


over = False
with cluster("shared", routers=1) as c:
    old = c.primary("shared")
    standbys = [n for n in c.nodes("shared") if n["name"] != old["name"]]
    with connect(old["dsn"]) as direct:
        direct.execute("CREATE UNLOGGED SEQUENCE committed START 3")
        direct.execute("BEGIN; CREATE UNLOGGED SEQUENCE in_doubt START 5; PREPARE TRANSACTION 'late'")
        direct.execute("SELECT count(pg_logical_emit_message(true, 'ballast', '')) FROM generate_series(1, 500000)")
    draws = [Background(lambda conn=connect(n["dsn"]): draw_at_once(conn)) for n in standbys]
    c.kill(old["name"])
    got = until(lambda: [d.result for d in draws if d.result], 120, "no primary")
    over = True
    verdict(got == [[(5, 3)]], f"nextval gave {got}")
