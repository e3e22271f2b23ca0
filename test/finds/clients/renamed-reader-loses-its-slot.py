#!/usr/bin/python3
"""A reader through a router that runs SET application_name, as a driver or pool may, loses its slot at the next switchover, with all its unread events.

Breaks docs/feeds.md ("The reader only reconnects"; only slots that are read past the routers or by SQL are lost).
Cause: cleave.keep_slots knows a routed reader only by the prefix `cleave feed` of its application_name, which the client can change.
CONTROL=1 leaves the SET out."""
import time

from feedkit import logical
from rig import CONTROL, answer, connect, verdict

with logical("shared") as c:
    dsn = c.routers()[0]
    reader = connect(dsn, replication="database")
    if not CONTROL:
        reader.pgconn.exec_(b"SET application_name = 'search indexer'")
    reader.pgconn.exec_(b"CREATE_REPLICATION_SLOT search LOGICAL test_decoding")
    reader.pgconn.send_query(b"START_REPLICATION SLOT search LOGICAL 0/0")
    time.sleep(3)
    print("warnings:", c.status()["warnings"])
    c("switchover", "shared")
    slots = answer(connect(dsn, options="--cleave.store=shared"), "SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical'")
    verdict(("search",) in slots, f"the new primary has {slots}")
