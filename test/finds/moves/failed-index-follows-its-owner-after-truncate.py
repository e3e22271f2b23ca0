#!/usr/bin/python3
"""A failed index that TRUNCATE, or CLUSTER in a transaction, has built in its owner soon shows as valid, with no command of the operator's.
CONTROL=1 leaves the move out."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from common import until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db, got = connect(c.routers()[0]), []
    db.execute("""CREATE TABLE t (k int PRIMARY KEY);
        CREATE FUNCTION divided(k int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN k / current_setting('app.divisor')::int; END $$""")
    if not CONTROL:
        c.split("g", "t", "s1")
    for sql in "TRUNCATE t", "BEGIN; CLUSTER t USING t_pkey; COMMIT":
        db.execute("DROP INDEX IF EXISTS failed; INSERT INTO t VALUES (1); SET app.divisor = 0")
        assert answer(db, "CREATE INDEX CONCURRENTLY failed ON t (divided(k))") == "ERROR 22012"
        db.execute("SET app.divisor = 1")
        db.execute(sql)
        got.append(until(lambda: answer(db, "SELECT indisvalid FROM pg_index WHERE indexrelid = 'failed'::regclass") == [(True,)], 60))
    verdict(all(got), f"whether the catalog came to show it as valid: {got}")
