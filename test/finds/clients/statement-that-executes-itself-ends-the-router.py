#!/usr/bin/python3
# Expected to fail.
"""A client prepares the text EXECUTE q under the name q, and asks for its description. PostgreSQL describes it, and gives 54001 when it is run. The router's process dies of a stack
overflow, with every other client's session and open transaction. It takes two messages, no privilege and no fault, and works on each router in turn. Breaks B3 and Q5.
Cause: session.describeExecute in internal/router/front/prepare.go and describeStatement in describe.go call each other without a limit, and Go cannot recover from that.
CONTROL=1 prepares it under another name."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict
from wire import SYNC, Client, bind, describe, execute, parse

NAME = "r" if CONTROL else "q"

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    bystander = connect(router)
    bystander.execute("CREATE ROLE guest LOGIN PASSWORD 'guest'")
    guest = Client(router, timeout=120, user="guest", password="guest")
    print(" ", guest.ask(parse("EXECUTE q", NAME) + describe("S", NAME) + SYNC))
    print(" ", guest.ask(bind(name=NAME) + execute() + SYNC))
    got = answer(bystander, "SELECT 1")
    verdict(got == [(1,)], f"expected another session to answer [(1,)], got {got}")
