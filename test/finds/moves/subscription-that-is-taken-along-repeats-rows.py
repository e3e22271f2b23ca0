#!/usr/bin/python3
"""A subscription fills a group's table, and its slot is behind what it has applied. It is taken along over a forced flip and back again, with nothing
done about its position, and each row arrives once. One with another CONNECTION is refused until it has that position. CONTROL=1 leaves the slot up to date.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import run, until
from rig import CONTROL, answer, cluster, connect, plain, verdict

SLOT_IS_FREE = "SELECT 1 FROM pg_replication_slots WHERE slot_name = 'events' AND NOT active"


def publish(n: int) -> None:
    publisher.execute(f"INSERT INTO event VALUES ({n})")
    assert until(lambda: answer(db, f"SELECT 1 FROM event WHERE id = {n}"), 120)


def take_along(owner, command: str, n: int) -> None:
    """A worker that is disabled may not have reported its last rows. An earlier copy of the slot makes that certain."""
    publisher.execute("SELECT pg_copy_logical_replication_slot('events', 'earlier')")
    publish(n)
    owner.execute("ALTER SUBSCRIPTION events DISABLE")
    assert until(lambda: answer(publisher, SLOT_IS_FREE) and not answer(owner, "SELECT 1 FROM pg_stat_subscription WHERE pid IS NOT NULL"), 120)
    if not CONTROL:
        publisher.execute("SELECT pg_drop_replication_slot('events'); SELECT pg_copy_logical_replication_slot('earlier', 'events')")
    publisher.execute("SELECT pg_drop_replication_slot('earlier')")
    assert run(c, command, "g", "--force")


with cluster("shared,s1", nodes=1, routers=1) as c, plain(settings="-c wal_level=logical") as upstream:
    db, publisher = connect(c.routers()[0]), connect(upstream)
    old, new = (connect(c.primary(store)["dsn"]) for store in ("shared", "s1"))
    for each in db, publisher:
        each.execute("CREATE TABLE event (id int)")
    publisher.execute("CREATE PUBLICATION events FOR TABLE event")
    db.execute(f"CREATE SUBSCRIPTION events CONNECTION '{upstream}' PUBLICATION events WITH (copy_data = false)")
    publish(1)
    c("group", "create", "g", "--owner", "g", "--tables", "event")
    c("move", "g", "--to", "s1")
    take_along(old, "flip", 2)
    create = "CREATE SUBSCRIPTION events CONNECTION '{}' PUBLICATION events WITH (create_slot = false, copy_data = false)"
    if (other := answer(new, create.format(upstream + "?connect_timeout=60"))) != "ERROR 55000":
        verdict(False, f"expected a refusal of another CONNECTION, got {other}")
    new.execute(create.format(upstream))
    publish(3)
    take_along(new, "reverse", 4)
    old.execute("ALTER SUBSCRIPTION events ENABLE")
    publish(5)
    got = [n for n, in answer(db, "SELECT id FROM event ORDER BY 1")]
    verdict(got == [1, 2, 3, 4, 5], f"expected the rows 1 to 5 once, got {got}")
