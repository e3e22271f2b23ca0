#!/usr/bin/python3
# Expected to fail.
"""A role with no privilege gets 42501 for a statement on cleave's own settings. If it prepares the same statement in the extended protocol, and runs that by EXECUTE, it succeeds, on
a pooled connection. Schema cleave is reached in the same way, as far as the role's rights in the store go. There is no fault. Breaks A6.
Cause: call.screen in internal/router/front/program.go tests Private once, before expandExecute in prepare.go has put the prepared statement in its place, and Parse tests nothing.
CONTROL=1 runs it by Bind and Execute."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict
from wire import SYNC, Client, bind, execute, parse, query

with cluster("shared", nodes=1, routers=1) as c:
    router, got = c.routers()[0], {}
    connect(router).execute("CREATE ROLE guest LOGIN PASSWORD 'guest'")
    for sql in ("SHOW cleave.catalog", "SET cleave.catalog = 999"):
        guest = Client(router, user="guest", password="guest")
        assert "ERROR 42501" in guest.ask(query(sql))
        got[sql] = guest.ask(parse(sql, "q") + SYNC) + guest.ask(bind(name="q") + execute() + SYNC if CONTROL else query("EXECUTE q"))
    verdict(all(any(reply.startswith("ERROR") for reply in replies) for replies in got.values()), f"expected 42501 for each, got {got}")
