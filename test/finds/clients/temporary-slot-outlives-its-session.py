#!/usr/bin/python3
"""A temporary slot, and a backup that pg_backup_start has begun, end with their session."""
from feedkit import until
from rig import answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    with connect(dsn) as first, connect(dsn) as second:
        first.execute("SELECT pg_create_physical_replication_slot('lasting', false, false)")
        first.execute("SELECT pg_create_physical_replication_slot('brief', false, true)")
        second.execute("SELECT pg_create_physical_replication_slot('named', temporary => %s)", [True])
    with connect(dsn) as conn:
        conn.execute("SELECT pg_backup_start('mine', true)")
    direct, app = connect(c.primary("shared")["dsn"]), connect(dsn)
    until(lambda: answer(direct, "SELECT slot_name FROM pg_replication_slots") == [("lasting",)], 20)
    got = answer(direct, "SELECT slot_name FROM pg_replication_slots"), answer(app, "SELECT FROM pg_backup_stop(false)")
    expected = [("lasting",)], "ERROR 55000"
    verdict(got == expected, f"expected {expected}, got {got}")
