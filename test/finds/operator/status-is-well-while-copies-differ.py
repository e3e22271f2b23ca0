#!/usr/bin/python3
"""Once `cleave verify` has found that a flipped group's copies differ, `cleave status` says so."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    c.split("g", "t", "s1", finish=False)
    if not CONTROL:  # the runbook's "who wrote the copy"
        connect(c.primary("shared")["dsn"]).execute("SET cleave.relay = on; SET session_replication_role = replica; DELETE FROM t WHERE k = 1")
    verify = c("verify", "g", check=False)
    status, text = c.status(), c("status").stdout
    reverse = c("reverse", "g", check=False)
    print(text.splitlines()[1], text.splitlines()[-1], f"reverse: exit {reverse.returncode} {reverse.stderr.strip()}", sep="\n")
    told = status["problems"] + status["warnings"]
    verdict(bool(told) == bool(verify.returncode), f"verify exits {verify.returncode}; status has the problems and warnings {told}")
