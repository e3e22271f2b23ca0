#!/usr/bin/python3
"""No write is lost in a flip after a migration has set event_triggers to off, and added a column and a partition to a moving group. It
takes CLEAVE_NEWER_PG_BIN. The control leaves the setting on.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import os

os.environ["CLEAVE_PG_BIN"] = os.environ["CLEAVE_NEWER_PG_BIN"]
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    app, migration = connect(c.routers()[0]), connect(c.routers()[0])
    app.execute("""CREATE TABLE events (k int PRIMARY KEY) PARTITION BY RANGE (k); CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10);
        CREATE TABLE users (k int PRIMARY KEY); INSERT INTO users VALUES (1)""")
    c("group", "create", "g", "--owner", "g", "--tables", "events,users")
    c("move", "g", "--to", "s1")
    done = answer(migration, f"""SET LOCAL event_triggers = {'on' if CONTROL else 'off'};
        CREATE TABLE events_2 PARTITION OF events FOR VALUES FROM (10) TO (20); ALTER TABLE users ADD email text""")
    if done == "ERROR 0A000":
        verdict(True, "the migration was refused")
    app.execute("INSERT INTO events VALUES (11); UPDATE users SET email = 'a@example.com'")
    flip = c("flip", "g", check=False)  # a refusal is right too
    got, expected = [answer(app, "TABLE events"), answer(app, "TABLE users")], [[(11,)], [(1, "a@example.com")]]
    verdict(got == expected, f"flip exited {flip.returncode}; expected {expected}, got {got}")
