#!/usr/bin/python3
"""A backup is refused, or restores, after an index was changed in one store with event triggers off. CONTROL=1 leaves them on.
"""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, plain, unwatched, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as restored:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE t (email text, gone bool); CREATE UNIQUE INDEX once ON t (email)")
    c.split("g", "t", "s1")
    with connect(c.primary("s1")["dsn"]) as admin:
        ddl = "DROP INDEX once; CREATE UNIQUE INDEX once ON t (email) WHERE NOT gone"
        admin.execute(ddl) if CONTROL else unwatched(admin, ddl)
    db.execute("INSERT INTO t VALUES ('a', true), ('a', false)")
    done = c("backup", c.dir / "backup.sql", check=False)
    if done.returncode:
        verdict("index public.once differs" in done.stderr, f"the backup is refused: {' '.join(done.stderr.split())[:200]}")
    loaded = subprocess.run(["psql", restored, "-qv", "ON_ERROR_STOP=1", "-f", c.dir / "backup.sql"], capture_output=True, text=True)
    verdict(loaded.returncode == 0, f"the backup was written, and its restore said: {' '.join(loaded.stderr.split())[:200]}")
