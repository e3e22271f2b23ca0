#!/usr/bin/python3
"""Two teams' readers each use their tool's default slot name, one in the first store and one in s1. After a carried flip the first has `debezium_g1e1` in s1.
At `reverse --carry-feeds` the two are taken for one reader. The second gets no slot and no advice, so its events end with no error. The first is told
to read the second's publication too, and gets the rows that its own row filter withholds.

Breaks F1 (every event, the same row filters) and F3. Cause: feed.successor drops cleave's ending, and enlist groups the slots by what is left.
CONTROL=1 gives the second reader another name."""
from feedkit import advised, logical, until
from rig import CONTROL, answer, connect, plain, verdict

with plain(settings="-c wal_retrieve_retry_interval=200ms -c wal_receiver_status_interval=1 -c max_logical_replication_workers=7") as copy, logical("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    app, search = connect(dsn), connect(copy)
    search.execute("CREATE DATABASE audit")
    audit, name = connect(copy, dbname="audit"), "audit" if CONTROL else "debezium"
    for conn in app, search, audit:
        conn.execute("CREATE TABLE item (id int PRIMARY KEY)")
    app.execute("CREATE PUBLICATION public_items FOR TABLE item WHERE (id < 100)")
    search.execute(f"CREATE SUBSCRIPTION debezium CONNECTION '{dsn}' PUBLICATION public_items")
    c("group", "create", "g", "--owner", "g", "--tables", "item")
    c("move", "g", "--to", "s1")
    assert until(lambda: answer(search, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate = 'r'"))
    search.execute(advised(c("flip", "g", "--carry-feeds").stdout, dsn)[0])
    connect(c.primary("s1")["dsn"]).execute("CREATE PUBLICATION all_items FOR TABLE item")
    audit.execute(f"CREATE SUBSCRIPTION {name} CONNECTION '{dsn}{'&' if '?' in dsn else '?'}options=--cleave.store%3Ds1' PUBLICATION all_items")
    assert until(lambda: answer(audit, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate = 'r'"))
    print(said := c("reverse", "g", "--carry-feeds").stdout)
    for advice in said.split("The reader of slot ")[1:]:
        (audit if advice.split()[0] == name else search).execute(advised(advice, dsn)[0])
    app.execute("INSERT INTO item VALUES (1), (500)")

    def got():
        return [answer(conn, "TABLE item ORDER BY 1") for conn in (search, audit)]

    expected = [[(1,)], [(1,), (500,)]]
    verdict(until(lambda: got() == expected, 8), f"the two subscribers should have {expected}, and have {got()}")
