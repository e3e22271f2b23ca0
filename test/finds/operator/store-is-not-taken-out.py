#!/usr/bin/python3
"""A store that holds no group can be taken out as docs/deploy.md says, although it once got a table by `group create --replace --move`,
and although it is the target of an aborted move that could not be tidied up. CONTROL=1 brings the store back instead.
"""
import pathlib
import re
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    with connect(c.routers()[0]) as db:
        db.execute("CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE a (id int PRIMARY KEY, p int REFERENCES p); CREATE TABLE b (id int PRIMARY KEY);"
                   "INSERT INTO p VALUES (1); INSERT INTO b VALUES (1)")
    c.split("g", "a", "s1")
    c("group", "create", "g", "--owner", "g", "--tables", "a,b", "--replace", "--move")
    c("move", "g", "--to", "shared")
    c("flip", "g")
    c("finish", "g", "--yes")
    c("move", "g", "--to", "s1")
    c("dev", "stop", "s1-1", "--dir", c.dir)
    c("abort", "g", check=False)
    if CONTROL:
        c.start("s1-1")
    else:
        c("dev", "down", "--dir", c.dir)
        file = c.dir / "cluster.yaml"
        file.write_text(re.sub(r"(?m)^( *)- name: s1\n(\1 .*\n)+", "", file.read_text()))
        c("dev", "up", "--dir", c.dir, check=False, timeout=100)
    reconciled = c("reconcile", check=False)
    tidy = until(lambda: not c.status()["groups"][0].get("untidy"), 30)
    commands = [reconciled, c("backup", c.dir / "backup.sql", check=False), c("group", "create", "g", "--owner", "g", "--tables", "a", "--replace", check=False)]
    failed = [done.stderr.strip() for done in commands if done.returncode]
    got = [answer(connect(c.routers()[0]), "ALTER TABLE a ADD x int"), answer(connect(c.primary("shared")["dsn"]), "INSERT INTO a VALUES (1, 1)")]
    verdict(tidy and not failed and got == ["ALTER TABLE", "INSERT 0 1"], f"tidied up: {tidy}; commands that failed: {failed}; DDL and a direct write: {got}")
