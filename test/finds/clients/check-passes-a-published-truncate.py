#!/usr/bin/python3
"""Since 36fb3184, TRUNCATE of a published parent with its child in another store gets 0A000. The routers have seen that statement, and
cleave check lets the flip and the finish pass, so a nightly reload fails once there is no way back.

Promise: T2. Cause: check knows nothing of cleave.refuse_published_truncate. CONTROL=1 publishes no TRUNCATE.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical
from rig import CONTROL, answer, connect, verdict

with logical("shared,s1", nodes=1) as c:
    app = connect(c.routers()[0])
    app.execute("CREATE TABLE lists (id int PRIMARY KEY); CREATE TABLE prices (id int PRIMARY KEY, list int REFERENCES lists)")
    app.execute("CREATE PUBLICATION changes FOR TABLE lists" + (" WITH (publish = 'insert')" if CONTROL else ""))
    for _ in range(6):
        app.execute("TRUNCATE lists, prices")
    c("group", "create", "g", "--owner", "g", "--tables", "prices")
    time.sleep(12)  # for the record of traffic
    c("move", "g", "--to", "s1")
    if c("flip", "g", check=False).returncode:
        verdict(True, "the flip was refused")
    c("finish", "g", "--yes")
    got = answer(app, "TRUNCATE lists, prices")
    verdict(got == "TRUNCATE TABLE", f"the flip passed, and then TRUNCATE gave {got}")
