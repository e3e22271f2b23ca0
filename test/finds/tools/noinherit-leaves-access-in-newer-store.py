#!/usr/bin/python3
"""With a first store of PostgreSQL 15, ALTER ROLE ... NOINHERIT and INHERIT act in a newer store too."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, newer_bin, server
from rig import CONTROL, PG_BIN, PORT, answer, connect, verdict

with server(PORT + 190) as first, adopted(PG_BIN if CONTROL else newer_bin()) as c:
    with connect(first) as direct:
        direct.execute("""CREATE TABLE stays (k int); CREATE TABLE moves (k int); CREATE ROLE staff; GRANT ALL ON stays, moves TO staff;
            CREATE ROLE bob LOGIN PASSWORD 'pw' IN ROLE staff; CREATE ROLE eve LOGIN PASSWORD 'pw' NOINHERIT IN ROLE staff""")
    c.init(first)
    c.run()
    c.split("g", "moves", "s1")
    admin = connect(c.router())
    if answer(admin, "ALTER ROLE bob NOINHERIT; ALTER ROLE eve INHERIT") == "ERROR 0A000":
        verdict(True, "the change was refused")
    got = {who: [answer(connect(c.router(who)), f"INSERT INTO {table} VALUES (1)") for table in ("stays", "moves")] for who in ("bob", "eve")}
    expected = {"bob": ["ERROR 42501"] * 2, "eve": ["INSERT 0 1"] * 2}
    if admin.info.server_version >= 160000:  # from then on, a role's INHERIT is only the default for later grants
        expected = {"bob": expected["eve"], "eve": expected["bob"]}
    verdict(got == expected, f"expected {expected}, got {got}")
