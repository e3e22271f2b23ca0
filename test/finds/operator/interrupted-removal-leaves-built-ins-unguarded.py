#!/usr/bin/python3
"""The runbook's removal is cancelled while it waits for an open transaction, and the operator goes on with cleave. Status has no warning. After the next move,
the old owner accepts a direct setval and then gives ids that the new owner gives too. Breaks P2, and T3 (no id twice).

cleave.let_go commits the built-ins' original bodies before the rest. Nothing marks the store as half removed, and no later move gives setval its own again.
CONTROL=1 does not try the removal.
"""
import sys

sys.dont_write_bytecode = True
from archive_kit import stop, whole
from rig import CONTROL, answer, cluster, connect, verdict

REMOVAL = """DO $$ BEGIN WHILE cleave.let_go() LOOP COMMIT; END LOOP;
    SET LOCAL client_min_messages = warning; PERFORM cleave.release_built_ins(); DROP SCHEMA cleave CASCADE; END $$"""


def take_to(c, store):
    for command in (("move", "g", "--to", store), ("flip", "g"), ("finish", "g", "--yes")):
        c(*command)


with cluster(nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE a (id serial PRIMARY KEY); INSERT INTO a SELECT FROM generate_series(1, 1000)")
    c.split("g", "a", "s1")
    take_to(c, "shared")
    direct, status = c.primary("shared")["dsn"], c.status()
    names = [m["name"] for kind in ("routers", "coordinators", "movers") for m in status[kind]]
    stop(c, *names)
    if not CONTROL:
        with connect(direct) as report, connect(direct, options="-c statement_timeout=2s") as operator:
            report.execute("BEGIN; TABLE a")
            assert answer(operator, REMOVAL) == "ERROR 57014"
    for name in names:
        c.start(name)
    whole(c)
    take_to(c, "s1")
    routed, old = connect(c.routers()[0]), connect(direct)
    reset = answer(old, "SELECT setval('a_id_seq', 1000)")
    ids = [answer(conn, "SELECT nextval('a_id_seq')") for conn in (old, routed)]
    verdict(isinstance(reset, str), f"warnings {c.status()['warnings']}; the old owner's setval gives {reset}; next ids there and in the owner {ids}")
