#!/usr/bin/python3
"""An index whose concurrent build failed is as valid in every store as in its owner, after REINDEX SCHEMA or VACUUM FULL, and blocks no flip
after TRUNCATE. So a backup has each unique index that is enforced.

CONTROL=1 names the tables in the REINDEX, and runs a plain VACUUM and a DELETE.
"""
import pathlib
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from rig import CONTROL, answer, cluster, connect, plain, send, verdict
from ops import restore

with cluster("shared,s1,s2", nodes=1, routers=1) as c, plain() as restored, connect(c.routers()[0]) as db:
    for t in "abv":
        db.execute(f"CREATE TABLE {t} (id int PRIMARY KEY, n int); INSERT INTO {t} VALUES (1, 0), (2, 0)")
    c.split("a", "a", "s1")
    c.split("b", "b", "s2")
    c.split("h", "v", "s1", finish=False)
    for t in "ab":
        answer(db, f"CREATE UNIQUE INDEX CONCURRENTLY {t}_once ON {t} (n)")
    db.execute("DELETE FROM a WHERE id = 2")
    for statement in ["REINDEX TABLE a", "REINDEX TABLE b"] if CONTROL else ["REINDEX SCHEMA public"]:
        answer(db, statement)
    enforced = answer(db, "INSERT INTO a VALUES (3, 0)") == "ERROR 23505"
    c("backup", c.dir / "backup.sql")
    restore(restored, c.dir / "backup.sql").check_returncode()
    with connect(restored) as copy:
        kept = answer(copy, "INSERT INTO a VALUES (4, 0)") == "ERROR 23505"
    db.execute("CREATE FUNCTION fails(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS "
               "$$ BEGIN RETURN 1 / coalesce(current_setting('w.divisor', true), '1')::int; END $$; CREATE INDEX ON a (fails(n))")
    with connect(c.routers()[0]) as failing:
        failing.execute("SET w.divisor = 0")
        answer(failing, "REINDEX SCHEMA CONCURRENTLY public")  # which leaves a remnant in the owner of a
    answer(db, "CREATE INDEX CONCURRENTLY ON v ((1 / n))")
    s1 = c.primary("s1")["dsn"]
    c.paused = [m["pid"] for m in c.status()["movers"]]
    send(c.paused, signal.SIGSTOP)  # so the follower still has the rows that fail the index
    threading.Timer(1, c.resume).start()
    db.execute("UPDATE v SET n = 1")
    with connect(s1) as owner:  # PostgreSQL also indexes the dead rows that any snapshot can see
        while owner.execute("SELECT FROM pg_stat_activity WHERE age(backend_xmin) >= (SELECT min(age(xmin)) FROM v)").rowcount:
            time.sleep(0.01)
    db.execute("VACUUM v" if CONTROL else "VACUUM FULL v")
    shown = answer(db, "SELECT bool_and(indisvalid) FROM pg_index WHERE indrelid = 'v'::regclass") == [(not CONTROL,)]
    reversible = c("reverse", "h", check=False).returncode == 0
    answer(db, "CREATE INDEX CONCURRENTLY ON v ((1 / (n - 1)))")
    db.execute("DELETE FROM v" if CONTROL else "TRUNCATE v")
    flips = c("flip", "h", check=False).returncode == 0 and c("reconcile", check=False).returncode == 0
    verdict(enforced == kept and shown and reversible and flips, f"the unique index is enforced: {enforced}, and after a restore: {kept}; "
            f"after VACUUM FULL the catalog is right: {shown}, and reverse worked: {reversible}; after TRUNCATE a flip worked: {flips}")
