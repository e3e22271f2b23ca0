#!/usr/bin/python3
# Expected to fail.
"""A client binds SELECT pg_notify(...) to a portal, and commits without executing it. PostgreSQL notifies nobody, and through a router the listener hears it.
One that is executed under a savepoint likewise outlives ROLLBACK TO. The schema has a trigger that notifies. There is no fault. Breaks T1 and E3.
Cause: bindInStore dispatches the query, and placeNotifications in internal/router/front/notify_held.go holds its notification although the request is BindOnly.
CONTROL=1 leaves the trigger out."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict
from wire import SYNC, Client, bind, parse, query

TRIGGER = """CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('orders', ''); RETURN NULL; END $$;
CREATE TRIGGER tell AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION tell()"""

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute("CREATE TABLE orders (id int PRIMARY KEY);" + ("" if CONTROL else TRIGGER))
    c.split("g", "orders", "s1")
    listener, sender = Client(router, timeout=120), Client(router, timeout=120)
    listener.ask(query("LISTEN jobs"))
    for step in (query("BEGIN"), parse("SELECT pg_notify('jobs', 'unsent')") + bind(portal="p") + SYNC, query("COMMIT"), query("NOTIFY jobs, 'sent'")):
        sender.ask(step)
    assert not sender.errors, sender.errors
    first = listener.ask(b"", until="A")
    verdict(first == ["A jobs=sent"], f"expected the listener to hear only what was sent, and it first heard {first}")
