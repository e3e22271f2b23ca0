#!/usr/bin/python3
# Expected to fail.
# Needs the newer PostgreSQL.
"""A slot that was made with `failover`, and is read by SQL, outlasts its primary. CONTROL=1 leaves it unread."""
from feedkit import logical, until
from rig import CONTROL, answer, connect, verdict

with logical("shared") as c:
    direct = connect(c.primary("shared")["dsn"])
    direct.execute("SELECT pg_create_logical_replication_slot('direct', 'test_decoding', failover => true)")
    assert until(lambda: answer(direct, "SELECT 1 FROM cleave.slots WHERE name = 'direct'"))
    assert CONTROL or until(lambda: answer(direct, "SELECT count(*) FROM pg_logical_slot_get_changes('direct', NULL, NULL)")
                            and any("slot direct " in warning for warning in c.status()["warnings"]))
    old = c.primary("shared")["name"]
    c.kill(old)
    assert until(lambda: c.primary("shared")["name"] != old, 120)
    direct = connect(c.primary("shared")["dsn"])
    assert until(lambda: answer(direct, "SELECT every(timeline = cleave.timeline()) FROM cleave.slots") == [(True,)], 120)
    slots = answer(direct, "SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical'")
    verdict(("direct",) in slots, f"the new primary has the slots {slots}")
