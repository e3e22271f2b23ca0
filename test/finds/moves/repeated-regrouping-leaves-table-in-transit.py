#!/usr/bin/python3
"""If a moved group drops a table with --move and that is interrupted, repeating it takes the table to the first store.

The command is interrupted as soon as it has made its transit group. CONTROL=1 does not interrupt.
"""
import pathlib
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CLEAVE, CONTROL, cluster, connect, verdict

COMMAND = ["group", "create", "g", "--owner", "g", "--tables", "a", "--replace", "--move"]

with cluster(nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); INSERT INTO b VALUES (1)")
    c.split("g", "a,b", "s1")
    watcher = connect(c.primary("shared")["dsn"])
    first = subprocess.Popen([CLEAVE, *COMMAND], env=c.env)
    while first.poll() is None and not CONTROL:
        if watcher.execute("SELECT count(*) FROM cleave.groups").fetchone()[0] > 1:
            first.send_signal(signal.SIGINT)
            break
        time.sleep(0.005)
    first.wait(60)
    c(*COMMAND)
    groups = [(g["name"], g["store"], g["tables"]) for g in c.status()["groups"]]
    verdict(len(groups) == 1, f"after the command was repeated with success, the groups are {groups}")
