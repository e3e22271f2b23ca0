#!/usr/bin/python3
"""verify reports and repairs a copy in which many long rows differ."""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("""CREATE TABLE journal (body text); INSERT INTO journal SELECT repeat(md5(n::text), 700) FROM generate_series(1, 120) n;
        CREATE TABLE file (id int PRIMARY KEY, name text, bytes bytea); INSERT INTO file SELECT n, '', repeat('a', 2000)::bytea FROM generate_series(1, 2) n""")
    c("group", "create", "g", "--owner", "g", "--tables", "journal,file")
    c("move", "g", "--to", "s1")
    connect(c.primary("s1")["dsn"]).execute("""SET cleave.relay = on; SET session_replication_role = replica; DELETE FROM journal;
        UPDATE file SET name = NULL WHERE id = 1; UPDATE file SET bytes = set_byte(bytes, 1999, 0) WHERE id = 2""")
    try:
        found, repaired = (c("verify", "g", *flags, check=False, timeout=60) for flags in ([], ["--repair"]))
    except subprocess.TimeoutExpired:
        verdict(False, "verify has not returned")
    verdict(found.returncode != 0 and "122 rows differ" in found.stderr and repaired.returncode == 0, found.stderr[-200:] + repaired.stderr[-200:])
