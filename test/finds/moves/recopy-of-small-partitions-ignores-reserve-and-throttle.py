#!/usr/bin/python3
# Expected to fail.
"""After an outbox has passed its cap, a table whose partitions are under 64 MB each is copied again in one transaction, whatever its whole size. That heeds neither
`cleave throttle` nor cleave.disk_reserve, and it keeps the old files until its end, so it needs the table's size again on the follower's disk.
It takes no fault: a long `cleave pause` is enough. Breaks V7 and V20.

Cause: batch.reload (move/replicate/batch.go) judges each table alone, and copies every small one in the lead transaction, with no session.awaitRoom and no throttle.
CONTROL=1 has the same rows in one table.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import group, until
from rig import CONTROL, answer, cluster, connect, verdict

MB, ROWS, PARTS, ALLOWED = 1 << 20, 240_000, 12, 100

with cluster("shared,s1", nodes=1, routers=1) as c:
    db, owner, target = connect(c.routers()[0]), connect(c.primary("shared")["dsn"]), connect(c.primary("s1")["dsn"])

    def configure(store, name: str, value: str) -> None:
        store.execute(f"SET {name} = ''; RESET {name}")  # ALTER SYSTEM takes only a name that the session knows
        store.execute(f"ALTER SYSTEM SET {name} = '{value}'")
        store.execute("SELECT pg_reload_conf()")
        assert until(lambda: answer(store, f"SHOW {name}") == [(value,)], 60)

    def logged() -> int:
        return int(target.execute("SELECT pg_current_wal_insert_lsn() - '0/0'").fetchone()[0]) // MB

    db.execute(f"CREATE TABLE events (id int PRIMARY KEY, seen bool, body text) {'PARTITION BY HASH (id)' * (not CONTROL)}")
    for n in range(0 if CONTROL else PARTS):
        db.execute(f"CREATE TABLE events_{n} PARTITION OF events FOR VALUES WITH (MODULUS {PARTS}, REMAINDER {n})")
    db.execute(f"INSERT INTO events SELECT n, false, repeat(md5(n::text), 28) FROM generate_series(1, {ROWS}) n")
    c("group", "create", "g", "--owner", "g", "--tables", "events")
    c("move", "g", "--to", "s1")
    c("throttle", "g", 1000)
    c("pause", "g")
    assert until(lambda: "paused;" in group(c)["detail"], 60)
    configure(owner, "cleave.outbox_cap", "1 MB")
    configure(target, "cleave.disk_reserve", "1 PB")
    db.execute("UPDATE events SET seen = true WHERE id <= 30000")
    assert until(lambda: any("passed its cap" in log.read_text() for log in (c.dir / "logs").glob("mover-*.log")), 60)
    before = logged()
    c("resume", "g")
    until(lambda: logged() - before > 2 * ALLOWED or "lacks" in group(c)["detail"], 30, 0.2)
    written = logged() - before
    verdict(written <= ALLOWED, f"expected the copy to pause for a target with no room, and to keep to 1,000 rows (1 MB) a second, got {written} MB written; status: {group(c)['detail']!r}")
