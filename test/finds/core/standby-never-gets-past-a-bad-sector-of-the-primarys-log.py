#!/usr/bin/python3
# Judges time.
"""One sector of the primary's log goes bad, in an old segment that a stopped standby has yet to read. That standby asks for the record again
for good, though a clone would not need it. Status says only "catching up", and the store stops when either other node is lost. Breaks T16.

The standby is cloned only if its PostgreSQL ends, or the primary has removed the segment (watch in internal/node/follow.go). Its own slot keeps that
until max_slot_wal_keep_size.

CONTROL=1 leaves the sector alone.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

PATIENCE = 60

with cluster("shared", routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE filler (n int)")
    while c("status", "--check-members", check=False).returncode:
        time.sleep(0.2)
    primary = c.primary("shared")
    standby = next(node["name"] for node in c.nodes("shared") if node["name"] != primary["name"])
    c("dev", "stop", standby, "--dir", c.dir)
    direct = connect(primary["dsn"])
    direct.execute("SELECT pg_switch_wal()")
    direct.execute("INSERT INTO filler SELECT generate_series(1, 1000)")
    segment, offset = direct.execute("SELECT * FROM pg_walfile_name_offset(pg_current_wal_flush_lsn() - 30000)").fetchone()
    for _ in range(6):  # more than the standby can receive before it replays the bad record
        direct.execute("SELECT pg_switch_wal(); INSERT INTO filler VALUES (0)")
    direct.execute("CHECKPOINT")
    if not CONTROL:
        with (c.dir / "data" / primary["name"] / "data" / "pg_wal" / segment).open("r+b") as file:
            file.seek(offset // 8192 * 8192 + 4096)
            file.write(b"\xff" * 512)
    c.start(standby)
    deadline = time.monotonic() + PATIENCE
    while (done := c("status", "--check-members", check=False)).returncode and time.monotonic() < deadline:
        time.sleep(2)
    verdict(not done.returncode, f"expected the store to be whole within {PATIENCE} s, got: {done.stdout.partition('Problems:')[2].strip() or 'no problem'}")
