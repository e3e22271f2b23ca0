#!/usr/bin/python3
"""A role that is valid until -infinity stays locked out in a backup and in a seeded store."""
import pathlib
import sys

import psycopg

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

EXPIRED = "SELECT rolvaliduntil < now(), rolvaliduntil::text FROM pg_roles WHERE rolname = 'leaver'"


def logs_in(dsn: str) -> bool:
    try:
        connect(dsn, user="leaver", password="old password").close()
        return True
    except psycopg.OperationalError:
        return False


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as target:
    ours = connect(c.routers()[0])
    ours.execute(f"CREATE ROLE leaver LOGIN PASSWORD 'old password' VALID UNTIL '{'2001-01-01' if CONTROL else '-infinity'}'")
    ours.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1); GRANT SELECT ON t TO leaver")
    c.split("g", "t", "s1")
    script = c.dir.parent / "backup.sql"
    c("backup", script)
    assert restore(target, script).returncode == 0
    before, after = answer(ours, EXPIRED), answer(connect(target), EXPIRED)
    logins = {"router": logs_in(c.routers()[0]), "shared": logs_in(c.primary("shared")["dsn"]), "s1": logs_in(c.primary("s1")["dsn"])}
    verdict(after[0][0] and not any(logins.values()), f"expected {before} and no login; restored {after}, logins {logins}")
