#!/usr/bin/python3
# Expected to fail.
"""One table of the database lies in a tablespace. `cleave backup` ends well with no warning, but on another server its script stops at `SET default_tablespace`,
before the first row of any table. The manual says that the script has no tablespaces, and restores into an empty database.
No fault is needed. CONTROL=1 leaves the tablespace empty.

Breaks R11. Cause: store/pgdump/pgdump.go gives --no-tablespaces to pg_dump, which ignores it for the custom format, and Archive.write does not give it to pg_restore.
"""
import os
import shutil
import subprocess
import tempfile

from archivekit import say
from rig import CONTROL, PG_BIN, answer, cluster, connect, plain, verdict

with tempfile.TemporaryDirectory() as folder, cluster("shared", nodes=1, routers=1) as c, plain() as empty:
    if os.geteuid() == 0:
        shutil.chown(folder, "postgres")
    app, script = connect(c.routers()[0]), c.dir / "backup.sql"
    app.execute(f"CREATE TABLESPACE cold LOCATION '{folder}'")
    app.execute(f"CREATE TABLE old_events (id int) {'' if CONTROL else 'TABLESPACE cold'}; CREATE TABLE customers AS SELECT generate_series(1, 1000) id")
    done = c("backup", script, check=False)
    say(done.stdout.strip(), done.stderr.strip())
    if done.returncode:
        verdict(not CONTROL, "the backup was refused")
    restored = subprocess.run([f"{PG_BIN}/psql", "-X", "--dbname", empty, "--quiet", "--output", "/dev/null", "--file", script], text=True, capture_output=True)
    say(restored.stderr.strip())
    got = answer(connect(empty), "SELECT count(*) FROM customers")
    verdict(got == [(1000,)], f"expected 1000 customers after the restore, got {got}")
