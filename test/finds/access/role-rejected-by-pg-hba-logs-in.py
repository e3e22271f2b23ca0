#!/usr/bin/python3
"""A role that the adopted database's pg_hba.conf rejects gets no new session: not (1) while a router has a pooled connection of
that role, nor (2) while the first store is down.

The control refuses the same roles with NOLOGIN.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import os
import signal
import time

from roles import PASSWORD, adopted, everywhere, outcome
from rig import CONTROL, verdict

QUESTION = "SELECT note FROM pay"

with adopted(f"""
    CREATE ROLE bob LOGIN PASSWORD '{PASSWORD}';
    CREATE ROLE chief LOGIN SUPERUSER PASSWORD '{PASSWORD}';
    CREATE TABLE pay (id int PRIMARY KEY, note text);
    INSERT INTO pay VALUES (1, 'marker');
    GRANT SELECT ON pay TO bob""") as c:
    if CONTROL:
        everywhere([c.router], "ALTER ROLE chief NOLOGIN")
    else:
        c.admit("host all chief all reject")
    c.split("pay", "pay", "s1")
    assert outcome(c.router, "bob", QUESTION) == [("marker",)]
    if CONTROL:
        everywhere([c.router], "ALTER ROLE bob NOLOGIN")
    else:
        c.admit("host all chief,bob all reject")
    assert [outcome(c.direct, role, "SELECT 1") for role in ("bob", "chief")] == ["NO LOGIN"] * 2

    time.sleep(10)
    got = {"bob, 10 s after the reload": outcome(c.router, "bob", QUESTION)}
    os.kill(int((c.data() / "postmaster.pid").read_text().split()[0]), signal.SIGINT)
    time.sleep(3)
    got["chief, with the first store down"] = outcome(c.router, "chief", QUESTION)
    verdict(all(answer == "NO LOGIN" for answer in got.values()), f"expected NO LOGIN for both, got {got}")
