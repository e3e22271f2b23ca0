#!/usr/bin/python3
# Expected to fail.
"""A slot with two_phase outlasts its primary also if its plugin is not pgoutput. Until it does, `status` must warn of it. CONTROL=1 makes it without."""
from feedkit import logical, until
from rig import CONTROL, connect, verdict

with logical("shared") as c:
    app = connect(c.routers()[0])
    app.execute(f"SELECT pg_create_logical_replication_slot('both', 'test_decoding', false, {not CONTROL})")
    assert CONTROL or until(lambda: any("slot both" in warning for warning in c.status()["warnings"]), 120), "status is silent"
    c("switchover", "shared")
    slots = until(lambda: [app.execute("SELECT slot_name FROM pg_replication_slots WHERE slot_name = 'both'").fetchall()])[0]
    verdict(slots == [("both",)], f"expected the slot on the new primary, got {slots}")
