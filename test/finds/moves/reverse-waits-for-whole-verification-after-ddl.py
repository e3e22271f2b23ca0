#!/usr/bin/python3
"""After a migration that rewrites no row, `cleave reverse` does not first read the whole table, as it once did. The mover checks it later, by itself.
CONTROL=1 leaves the migration out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import group, until
from rig import CONTROL, cluster, connect, verdict

MIGRATION = """COMMENT ON TABLE t IS 'orders'; ALTER TABLE t ADD at timestamptz NOT NULL DEFAULT now(), ALTER v TYPE varchar(2000) USING v::varchar(2000);
    ALTER TABLE t RENAME v TO body; CREATE INDEX ON t (at); ALTER TABLE t ADD CHECK (k > 0)"""

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE t (k int PRIMARY KEY, v varchar(1000)); INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(1, 12000) i")
    c.split("g", "t", "s1", finish=False)
    stores = [connect(c.primary(name)["dsn"], options="-c cleave.relay=on -c session_replication_role=replica") for name in ("shared", "s1")]
    c("pause", "g")
    xids = [s.execute("SELECT txid_current()").fetchone()[0] for s in stores]
    if not CONTROL:
        db.execute(MIGRATION)
    awaited = [s.execute("SELECT (SELECT count(*) FROM cleave.doubts WHERE pressing) + (SELECT count(*) FROM cleave.outbox_1 WHERE key IS NULL AND xid >= %s)", [x]).fetchone()[0]
               for s, x in zip(stores, xids)]
    c("resume", "g")
    c("reverse", "g")
    stores[1].execute("DELETE FROM t WHERE k = 7")
    db.execute("ALTER TABLE t ADD n int")
    noticed = until(lambda: group(c, "g").get("differing") == 1, 120, every=0.5)
    verdict(awaited == [0, 0] and noticed, f"the reversal had to wait for {awaited} doubts and reloads; a lost row was noticed: {noticed}")
