#!/usr/bin/python3
"""DDL through a router keeps the stores in agreement, and cleave backup works unless DDL has bypassed the routers (runbook: Backup and restore).

CREATE TABLE archive_2027 (LIKE events INCLUDING ALL), where events is partitioned and has moved, and archive_* is the pattern of a group in the first store.
Every store must put it in the same group, so that it can be attached and a backup is taken. The same default on an older table of that group may be refused.
CONTROL=1 leaves the defaults out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("""CREATE TABLE events (id bigserial, day int) PARTITION BY RANGE (day); CREATE TABLE events_all PARTITION OF events DEFAULT;
        INSERT INTO events (day) VALUES (1); CREATE TABLE archive_2026 (id bigint, day int)""")
    c("group", "create", "archive", "--owner", "archive", "--tables", "archive_*")
    c.split("events", "events", "s1")
    answer(db, f"ALTER TABLE archive_2026 ALTER id SET DEFAULT {0 if CONTROL else 'nextval($$events_id_seq$$)'}")
    db.execute(f"CREATE TABLE archive_2027 (LIKE events INCLUDING ALL {'EXCLUDING DEFAULTS' if CONTROL else ''})")
    print("reconcile:", c("reconcile").stdout.strip(), "| status --check:", c("status", "--check", check=False).returncode)
    backup = c("backup", c.dir / "b.sql", check=False)
    db.execute("ALTER TABLE events ATTACH PARTITION archive_2027 FOR VALUES FROM (5) TO (9); INSERT INTO events (day) VALUES (7)")
    got = answer(db, "TABLE archive_2027")
    verdict(backup.returncode == 0 and got == [(2, 7)], f"the partition has {got}; backup: {backup.returncode} {backup.stderr[:300]}")
