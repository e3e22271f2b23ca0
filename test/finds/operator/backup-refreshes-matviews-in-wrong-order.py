#!/usr/bin/python3
"""A backup restores materialized views that read younger ones."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as target:
    ours = connect(c.routers()[0])
    ours.execute("CREATE TABLE sales (id int PRIMARY KEY, day int, cents int); INSERT INTO sales VALUES (1, 1, 10), (2, 1, 20), (3, 2, 5)")
    if not CONTROL:
        c.split("sales", "sales", "s1")
    for sql in (
        "CREATE VIEW daily AS SELECT day, sum(cents) FROM sales GROUP BY day",
        "CREATE MATERIALIZED VIEW best AS SELECT max(sum) FROM daily",
        "CREATE MATERIALIZED VIEW daily_cache AS SELECT day, sum(cents) FROM sales GROUP BY day",
        "CREATE OR REPLACE VIEW daily AS SELECT * FROM daily_cache",
    ):
        ours.execute(sql)
    script = c.dir.parent / "backup.sql"
    c("backup", script)
    done = restore(target, script)
    print("restore: exit", done.returncode, done.stderr.strip())
    expected, got = (answer(conn, "SELECT * FROM best") for conn in (ours, connect(target)))
    verdict(done.returncode == 0 and got == expected, f"expected {expected}, got {got}, and exit {done.returncode} from the restore")
