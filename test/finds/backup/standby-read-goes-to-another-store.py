#!/usr/bin/python3
"""A node of the first store gets a new machine, and its old machine then replaces a node of s1, each as docs/stores.md says. Routers still take the old address for
a standby of the first store. With cleave.standby = on, reads of that store's tables are answered by s1's standby, from its empty placeholders.

Breaks S1, S2 and T1. Cause: nodeList only grows, and Standby.probe compares a timeline and a position, but never which store the server is of.
It needs equal timelines, and the other store to have written more log in fewer transactions. CONTROL=1 gives s1's node an unused address."""
import collections
import os
import time

from node_kit import by_hand, replace, whole
from rig import CONTROL, PORT, answer, cluster, connect, verdict

OWN, OTHER = ("s1", "shared") if os.environ.get("HOW") == "moved" else ("shared", "s1")
with cluster("shared,s1", routers=1) as c, by_hand(c) as start:
    dsn, running = c.routers()[0], {}
    connect(dsn).execute("CREATE TABLE account AS SELECT generate_series(1, 10) id; CREATE TABLE bulk (n int)")
    c.split("g", "bulk" if OTHER == "s1" else "account", "s1")
    freed = replace(c, start, running, f"{OWN}-3", [PORT + 150, PORT + 151, PORT + 152])
    replace(c, start, running, f"{OTHER}-3", [PORT + 153, PORT + 154, PORT + 155] if CONTROL else freed)

    def facts(store):
        return connect(c.primary(store)["dsn"]).execute("SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8), pg_current_wal_lsn(), txid_current()").fetchone()

    for _ in range(4):
        if facts(OWN)[0] != facts(OTHER)[0]:
            c("switchover", min(OWN, OTHER, key=facts))
            whole(c)
    app = connect(dsn)
    app.execute("INSERT INTO bulk SELECT generate_series(1, 500000)")
    for _ in range(4000):
        app.execute("UPDATE account SET id = 1 WHERE id = 1")
    print(OWN, facts(OWN), OTHER, facts(OTHER))
    app.execute("SET cleave.standby = on")
    got = collections.Counter(str(time.sleep(0.02) or answer(app, "SELECT count(*) FROM account")) for _ in range(150))
    verdict(list(got) == ["[(10,)]"], f"the table has 10 rows, and 150 reads counted {dict(got)}")
