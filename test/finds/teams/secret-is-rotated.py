#!/usr/bin/python3
"""The secret is changed under load, with TLS to the nodes, and no order fails. The command is killed after each step, a standby is down from the second on, and
afterwards the primary is lost. The old secret then opens nothing, and one that is simply written into the file is not taken."""
import json
import os
import pathlib
import re
import tempfile

from kit import Orders, expect, finish, helpers, until
from rig import cluster

with tempfile.TemporaryDirectory() as points:
    os.environ["CLEAVE_CRASHPOINTS"] = points
    with cluster(routers=1) as c:
        dsn, file, secret = c.routers()[0], c.dir / "cluster.yaml", c.dir / "secret"
        c("dev", "down", "--dir", c.dir)
        old = file.read_text().replace("postgres: 127.0.0.1", "postgres: LOCALHOST")  # which cleave does not take for loopback
        secret.touch(0o600)
        secret.write_text(re.search(r"(?m)^secret: (.*)", old)[1])
        file.write_text(re.sub(r"(?m)^secret: .*", "secret_file: secret", old))
        c("dev", "up", "--dir", c.dir)
        load = Orders(dsn)
        c.split("g", "orders", "s1", finish=False)

        def credentials() -> list[str]:
            sql = "SELECT concat(token, other_token), rolpassword FROM cleave.meta, pg_authid WHERE rolname = 'cleave'"
            return [one for store in ("shared", "s1") for one in c("psql", store, "--", "-Atc", sql).stdout.split("|")]

        before, first = credentials(), secret.read_text()
        secret.write_text("x" * 30)
        until(lambda: "another secret" in (c.dir / "logs/router-1.log").read_text())
        secret.write_text(first)
        standby = next(n["name"] for n in c.nodes("s1") if n["role"] != "primary")
        for label in "next", "previous":
            pathlib.Path(points, "rotate.step").write_text("kill")
            c("rotate-secret", check=False, timeout=600)
            expect("the step", label, secret.read_text().split()[1])
            load.go_on()
        c("dev", "stop", standby, "--dir", c.dir)
        c("rotate-secret", "--skip", standby, timeout=600)
        load.go_on()
        expect("errors so far", [], [code for code in load.errors if code != "40001"])
        expect("credentials that are kept", [], [one for one, now in zip(before, credentials()) if one in now])
        c.start(standby)
        helpers.whole(c)
        c.kill(c.primary("s1")["name"])
        load.go_on()
        c("reverse", "g")
        load.judge()

        stale = c.dir / "stale.yaml"
        stale.touch(0o600)
        stale.write_text(old)
        status = json.loads(c("status", "--json", "--config", stale).stdout)
        reached = [m["name"] for kind in ("routers", "coordinators", "movers", "control") for m in status[kind] if m["ready"]]
        expect("what the old secret opens", [], reached + [s["name"] for s in status["stores"] if s.get("primary") or any(n["pid"] for n in s["nodes"])])
        expect("the audit log", True, "rotate-secret" in c("audit").stdout and c("audit", "--config", stale, check=False).returncode == 1)
        finish()
