#!/usr/bin/python3
# Expected to fail.
"""After a finished move, an administrator revokes a membership on the adopted server itself, as roles are usually managed. It
fires no event trigger, so no stray is noted, and `cleave reconcile` does not compare roles. The role loses the first store's
tables and goes on writing the moved ones, for good, while status has no warning and reconcile says that the stores agree.
Breaks M55 and B2.

Control: the REVOKE goes through a router.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, server, until
from rig import CONTROL, PORT, answer, connect, verdict

with server(PORT + 190) as first, adopted() as c:
    with connect(first) as direct:
        direct.execute("""CREATE TABLE stays (k int); CREATE TABLE moves (k int); CREATE ROLE staff; GRANT ALL ON stays, moves TO staff;
            CREATE ROLE bob LOGIN PASSWORD 'pw' IN ROLE staff""")
    c.init(first)
    c.run()
    c.split("g", "moves", "s1")
    connect(c.router() if CONTROL else first).execute("REVOKE staff FROM bob")
    reconcile = c("reconcile", check=False)
    if reconcile.returncode:
        verdict(True, f"reconcile says so: {reconcile.stderr}")
    bob = connect(c.router("bob"))
    shut_out = until(lambda: answer(bob, "INSERT INTO moves VALUES (1)") == "ERROR 42501", 7)
    verdict(shut_out, f"stays: {answer(bob, 'TABLE stays')}; shut out of moves: {shut_out}; {reconcile.stdout.strip()}; warnings: {c.status()['warnings']}")
