#!/usr/bin/python3
"""An external first store has loaded a pg_hba.conf that rejects an address. The file is then edited to admit it, and not loaded. A router admits
that address all the same, although cleave's user is a superuser. CONTROL=1 leaves the edit out.

Promise: a router applies the rules that the server has loaded.
Cause: loadedLines (router/front/hba.go) compares the file's time with pg_conf_load_time(). That is when the pooled backend took the reload,
which an idle one does only at its next query, and so after the edit.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, adopted, from_elsewhere, outcome
from rig import CONTROL, verdict

ADMIT = "host all all 127.0.0.0/8 scram-sha-256\n"
REJECT = "host all ann 127.0.0.2/32 reject\n" + ADMIT
OTHERS = [f"user{n}" for n in range(12)]

with adopted("".join(f"CREATE ROLE {role} LOGIN PASSWORD '{PASSWORD}';" for role in ["ann", *OTHERS])) as c, ThreadPoolExecutor(len(OTHERS)) as pool:
    (direct, routed), file = from_elsewhere(), c.data() / "pg_hba.conf"
    for attempt in range(5):
        c.admit(REJECT)
        list(pool.map(lambda role: outcome(routed, role, "SELECT 1"), OTHERS))
        c.admit(REJECT)
        time.sleep(1.1)  # PostgreSQL gives a file's time in seconds
        if not CONTROL:
            file.write_text(ADMIT)
        list(pool.map(lambda role: outcome(routed, role, "SELECT 1"), OTHERS))
        got = [outcome(dsn, "ann", "SELECT 1") for dsn in (direct, routed)]
        if got != ["NO LOGIN"] * 2:
            verdict(False, f"in attempt {attempt + 1}, expected the server and the router to refuse, got {got}")
    verdict(True, "the router refuses whom the server does")
