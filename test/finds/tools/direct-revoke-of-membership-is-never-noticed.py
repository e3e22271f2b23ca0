#!/usr/bin/python3
"""A membership that is revoked on the first store's server itself is revoked in the other stores."""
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
