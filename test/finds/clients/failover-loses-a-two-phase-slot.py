#!/usr/bin/python3
"""A slot with two_phase outlasts its primary, or is refused. CONTROL=1 makes it without."""
from feedkit import logical, until
from rig import CONTROL, answer, connect, verdict

with logical("shared") as c:
    app = connect(c.routers()[0])
    if answer(app, f"SELECT pg_create_logical_replication_slot('both', 'pgoutput', false, {not CONTROL})") == "ERROR 0A000":
        verdict(True, "refused")
    c("switchover", "shared")
    slots = until(lambda: [app.execute("SELECT slot_name FROM pg_replication_slots WHERE slot_name = 'both'").fetchall()])[0]
    verdict(slots == [("both",)], f"expected the slot on the new primary, got {slots}")
