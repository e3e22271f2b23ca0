#!/usr/bin/python3
"""The versions that renewals leave go, although an old snapshot keeps VACUUM from them, and an open transaction's router keeps its lease."""
from helpers import Background, until
from rig import answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    client, (report, admin, rival) = connect(c.routers()[0]), (connect(c.primary("shared")["dsn"]) for _ in range(3))
    client.execute("CREATE TABLE t AS SELECT 0 n")
    report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
    client.execute("BEGIN; UPDATE t SET n = 1")
    waiting = Background(lambda: rival.execute("UPDATE t SET n = 10 * n"))
    admin.execute("INSERT INTO cleave.leases SELECT 'old ' || i, 0, 0, '{}' FROM generate_series(1, 5000) i; DELETE FROM cleave.leases WHERE router ^@ 'old '")
    until(lambda: answer(admin, "SELECT pg_relation_size('cleave.leases') < 1e6") == [(True,)], 120, "the leases stay bloated")
    ended = answer(client, "COMMIT")
    waiting.join(60)
    got = ended, answer(client, "TABLE t"), answer(report, "TABLE t")
    verdict(got == ("COMMIT", [(10,)], [(0,)]), f"the commit, the row and the old snapshot's row: {got}")
