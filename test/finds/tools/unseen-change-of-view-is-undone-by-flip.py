#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A flip and a backup are refused while a definition differs that a superuser has changed in one store, with event triggers off.
Ordinary DDL does not make a flip wait for another table's lock. CONTROL=1 makes each change in both stores.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, unwatched, verdict

VIEW = "CREATE OR REPLACE VIEW large AS SELECT id FROM orders WHERE id > {}"
FUNCTION = "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql RETURN {}"
DEFAULT = "ALTER TABLE orders ALTER n SET DEFAULT {}"

with cluster(nodes=1, routers=1) as c, connect(c.routers()[0]) as db:
    def unseen(sql: str, *stores: str) -> None:
        for store in stores:
            with connect(c.primary(store)["dsn"]) as admin:
                unwatched(admin, sql)

    def refused(sql: str, store: str, about: str, *command: object) -> bool:
        unseen(sql, *(("shared", "s1") if CONTROL else (store,)))
        done = c(*command, check=False)
        unseen(sql, "shared", "s1")
        return done.returncode != 0 and f"{about} differs" in done.stderr

    db.execute(f"CREATE TABLE orders (id int PRIMARY KEY, n int DEFAULT 0); CREATE TABLE other (at timestamptz DEFAULT now()); {VIEW.format(0)}; {FUNCTION.format(0)}")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    c("move", "g", "--to", "s1")
    db.execute("BEGIN; SAVEPOINT s; CREATE VIEW recent AS SELECT * FROM other WHERE at > now(); RELEASE s; DO 'BEGIN CREATE VIEW rest AS TABLE other; END'; COMMIT")
    with connect(c.routers()[0]) as locker:
        locker.execute("BEGIN; LOCK other")
        c("flip", "g", timeout=60)
        c("reverse", "g", timeout=60)
    got = [refused(VIEW.format(1), "shared", "query of public.large", "flip", "g"), refused(FUNCTION.format(1), "s1", "public.fee()", "flip", "g")]
    c("flip", "g")
    backup = "backup", c.dir / "backup.sql"
    got += [refused(VIEW.format(2), "s1", "query of public.large", *backup), refused(DEFAULT.format(2), "s1", "public.orders.n", *backup)]
    c(*backup)
    verdict(got == [not CONTROL] * 4 and answer(db, "SELECT fee()") == [(1,)], f"two flips and two backups were refused: {got}")
