#!/usr/bin/python3
"""moddatetime does not round to its column's precision, and outside the first store nothing else could keep such a stamp.
So DDL must not give one to a moved table, whichever of the trigger and the precision comes first."""
from pair import REFUSED, pair
from rig import answer, connect, unwatched

TRIGGER = "CREATE TRIGGER stamp BEFORE UPDATE ON {} FOR EACH ROW EXECUTE FUNCTION moddatetime(updated)"
UPDATE = "UPDATE a_t SET id = 1 RETURNING updated = now()"
with pair(f"""CREATE EXTENSION moddatetime; CREATE TABLE a_t (id int PRIMARY KEY, updated timestamptz); INSERT INTO a_t VALUES (1); {TRIGGER.format("a_t")};
    CREATE TABLE a_u (id int PRIMARY KEY, updated timestamp(3)); CREATE TABLE stays (LIKE a_u)""", s2="") as p:
    for ddl in "ALTER TABLE a_t ALTER updated TYPE timestamptz(0)", TRIGGER.format("a_u"):
        p.judge(ddl, REFUSED, answer(p.ours, ddl))
    for sql in TRIGGER.format("stays"), "ALTER TABLE a_t ALTER updated TYPE timestamptz(6)", UPDATE:
        p.compare(sql, may_refuse=False)

    # An earlier release may have moved one. Its updates are refused until the column is mended.
    for store in "shared", "s1":
        unwatched(connect(p.cluster.primary(store)["dsn"]), "UPDATE pg_attribute SET atttypmod = 0 WHERE attrelid = 'a_t'::regclass AND attname = 'updated'")
    p.judge("an update of a column with a precision", REFUSED, answer(p.ours, UPDATE))
    for sql in "ALTER TABLE a_t ADD note text", "ALTER TABLE a_t ALTER updated TYPE timestamptz", UPDATE:
        p.compare(sql, may_refuse=False)
    p.finish()
