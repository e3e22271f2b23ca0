#!/usr/bin/python3
"""Two readers poll slots of one name, each in its own store. After a flip and its reversal each has a slot of its own, with the events that came while it
did not read. At the next flip the first reader's two slots become one again."""
from feedkit import Command, advised_slots, logical, poll, until
from rig import connect, verdict


def carry(command, dsn, slots):
    running = Command(c, command, "g", "--carry-feeds")
    assert until(lambda: [poll(dsn, *slot) for slot in slots] and running.done, 90).returncode == 0, running.done.stderr
    return advised_slots(running.done.stdout)


with logical("shared,s1", nodes=1) as c:
    app, first, second = connect(c.routers()[0]), c.primary("shared")["dsn"], c.primary("s1")["dsn"]
    app.execute("CREATE TABLE item (id int PRIMARY KEY); CREATE PUBLICATION changes FOR TABLE item")
    make = "SELECT pg_create_logical_replication_slot('debezium', 'pgoutput')"
    connect(first).execute(make)
    c("group", "create", "g", "--owner", "g", "--tables", "item")
    c("move", "g", "--to", "s1")
    away, = carry("flip", first, [("debezium", "changes")])
    connect(second).execute(make)
    back = carry("reverse", second, [away, ("debezium", away[1])])
    app.execute("INSERT INTO item VALUES (1)")
    got = [poll(first, *slot) for slot in back]
    again = carry("flip", first, back + [("debezium", "changes")])
    verdict(got == [[("I", "1")]] * 2 and len(again) == 2, f"the slots {back} gave {got}, and were followed by {again}")
