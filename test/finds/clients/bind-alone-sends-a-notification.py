#!/usr/bin/python3
"""A client binds SELECT pg_notify(...) to a portal, and commits without executing it. Nobody hears that, although the schema has a trigger that notifies.
One that is executed later is heard in its turn. CONTROL=1 leaves the trigger out."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict
from wire import SYNC, Client, bind, execute, parse, query

TRIGGER = """CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('orders', ''); RETURN NULL; END $$;
CREATE TRIGGER tell AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION tell()"""

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute("CREATE TABLE orders (id int PRIMARY KEY);" + ("" if CONTROL else TRIGGER))
    c.split("g", "orders", "s1")
    listener, sender = Client(router, timeout=120), Client(router, timeout=120)
    listener.ask(query("LISTEN jobs"))
    for step in (query("BEGIN"), parse("SELECT pg_notify('jobs', 'unsent')") + bind(portal="p") + SYNC, query("COMMIT"),
                 query("BEGIN"), parse("SELECT pg_notify('jobs', 'second')") + bind(portal="p") + SYNC, query("NOTIFY jobs, 'first'"), execute(portal="p") + SYNC, query("COMMIT")):
        sender.ask(step)
    assert not sender.errors, sender.errors
    heard = listener.ask(b"", until="A") + listener.ask(b"", until="A")
    verdict(heard == ["A jobs=first", "A jobs=second"], f"expected the listener to hear only what was sent, in order, and it heard {heard}")
