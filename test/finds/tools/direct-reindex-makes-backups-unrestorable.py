#!/usr/bin/python3
"""A REINDEX on one store's own server, such as a nightly reindexdb, leaves a failed index as valid as it is in its table's owner:
in a backup at once, and at the routers soon after. CONTROL=1 sends the REINDEX through a router.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import restore, until
from rig import CONTROL, answer, cluster, connect, plain, verdict

VALID = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'one_email'::regclass"

with cluster(nodes=1, routers=1) as c, plain() as restored, connect(c.routers()[0]) as db:
    def reindex(store: str) -> None:
        with connect(c.routers()[0] if CONTROL else c.primary(store)["dsn"]) as job:
            answer(job, "REINDEX SCHEMA public")

    db.execute("CREATE TABLE users (id int PRIMARY KEY, email text); INSERT INTO users VALUES (1, 'a'), (2, 'a')")
    c.split("g", "users", "s1")
    answer(db, "CREATE UNIQUE INDEX CONCURRENTLY one_email ON users (email)")
    reindex("shared")
    c("backup", c.dir / "backup.sql")
    error = restore(restored, c.dir / "backup.sql").stderr.partition("ERROR:")[2].strip()
    reindex("shared")
    failed = until(lambda: answer(db, VALID) == [(False,)], 10)
    db.execute("DELETE FROM users WHERE id = 2")
    reindex("s1")
    mended = until(lambda: answer(db, VALID) == [(True,)], 10)
    verdict(not error and failed and mended,
            f"the restore says: {error or 'nothing'}; shown as failed: {failed}; shown as valid once the owner has built it: {mended}")
