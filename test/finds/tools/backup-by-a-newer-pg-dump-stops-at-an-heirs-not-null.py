#!/usr/bin/python3
"""A backup that a newer pg_dump has made restores into the database's own version, also if a table has made an inherited column NOT NULL.

pg_dump 18 writes that as the table constraint `NOT NULL k`, which no earlier server reads.
CONTROL=1 gives the heir a unique index in place of its primary key.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, newer_bin, restore, server
from rig import CONTROL, PORT, answer, connect, verdict

ODD = '"b, ""c"" $1"'
COLUMNS = """SELECT relname, attname, attnotnull, attislocal FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE relnamespace = 'public'::regnamespace AND relkind = 'r' AND attnum > 0 ORDER BY 1, attnum"""

with server(PORT + 190) as first, server(PORT + 191) as fresh, adopted(newer_bin()) as c:
    with connect(first) as direct:
        direct.execute(f"""CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE events (k int);
            CREATE TABLE events_2027 ({"UNIQUE" if CONTROL else "PRIMARY KEY"} (k)) INHERITS (events); INSERT INTO events_2027 VALUES (2);
            CREATE TABLE notes (a int, {ODD} int, "order" int, d int NOT NULL); CREATE TABLE late (own int, CHECK (own > 0)) INHERITS (notes);
            CREATE TABLE bare () INHERITS (notes); CREATE TABLE later () INHERITS (late); ALTER TABLE notes ADD e int""")
        for heir in () if CONTROL else ("late", "bare"):
            direct.execute(f"ALTER TABLE {heir} " + ", ".join(f"ALTER {column} SET NOT NULL" for column in ("a", ODD, '"order"', "e")))
        expected = answer(direct, COLUMNS)
    c.init(first)
    c.run(180)
    c.split("g", "t", "s1")
    c("backup", c.dir / "backup.sql")
    restored = restore(fresh, c.dir / "backup.sql")
    got = answer(connect(fresh), "TABLE t UNION ALL TABLE events ORDER BY 1")
    columns = answer(connect(fresh), COLUMNS)
    verdict(restored.returncode == 0 and got == [(1,), (2,)] and columns == expected,
            f"the restore exited {restored.returncode} ({restored.stderr.strip()}), the tables have {got}, and these columns differ: {set(columns) ^ set(expected)}")
