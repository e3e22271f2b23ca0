#!/usr/bin/python3
"""A router takes no command from a superuser that the adopted database's pg_hba.conf rejects.

The control refuses the role with NOLOGIN.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import os
import subprocess

from roles import PASSWORD, adopted, everywhere, outcome
from rig import CLEAVE, CONTROL, PORT, verdict

with adopted(f"""
    CREATE ROLE team;
    CREATE ROLE chief LOGIN SUPERUSER PASSWORD '{PASSWORD}';
    CREATE TABLE pay (id int PRIMARY KEY)""") as c:
    if CONTROL:
        everywhere([c.router], "ALTER ROLE chief NOLOGIN")
    else:
        c.admit("host all chief all reject")
    c("group", "create", "pay", "--owner", "payroll", "--role", "team", "--tables", "pay")
    c("move", "pay", "--to", "s1")
    assert [outcome(dsn, "chief", "SELECT 1") for dsn in (c.direct, c.router)] == ["NO LOGIN"] * 2

    own = {name: value for name, value in os.environ.items() if name != "CLEAVE_CONFIG"} | {"PGPASSWORD": PASSWORD}
    done = subprocess.run([CLEAVE, "flip", "pay", "--router", f"postgres://chief@127.0.0.1:{PORT}/app"], env=own, text=True, capture_output=True, timeout=120)
    said = (done.stdout or done.stderr).strip().splitlines()[0]
    verdict(done.returncode != 0, f"expected the login to be refused, got exit code {done.returncode}: {said}")
