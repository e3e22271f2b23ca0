#!/usr/bin/python3
"""Tries each thing that COPY table TO consults, on a table that has left the first store. See journal/bugs/K1.md.

Run: CLEAVE=bin/cleave PORT=7000 experiments/fence/copy_of_placeholder.py
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "test/finds"))
import psycopg
from rig import answer, cluster, connect

CHANGES = {
    "nothing": "relname = relname",
    "row security": "relrowsecurity = true, relforcerowsecurity = true",
    "no privilege": "relacl = acldefault('r', relowner)",
    "an unpopulated materialized view": "relkind = 'm', relispopulated = false",
    "no file": "relfilenode = 4000000000",
}


def export(dsn: str, role: str, table: str) -> str:
    try:
        with connect(dsn) as conn:
            conn.execute(f"SET ROLE {role}")
            with conn.cursor().copy(f"COPY {table} TO STDOUT") as copy:
                return f"{len(list(copy.rows()))} rows"
    except psycopg.Error as error:
        return str(error.sqlstate)


with cluster("shared,s1", nodes=1, routers=1) as c:
    db, old = connect(c.routers()[0]), c.primary("shared")["dsn"]
    db.execute("CREATE ROLE reader")
    for n in range(len(CHANGES)):
        db.execute(f"CREATE TABLE t{n} (k int); INSERT INTO t{n} VALUES (1); GRANT SELECT ON t{n} TO reader")
    c.split("g", "t?", "s1")
    for n, (name, change) in enumerate(CHANGES.items()):
        connect(old).execute(f"UPDATE pg_class SET {change} WHERE oid = 't{n}'::regclass")
        print(f"{name}: a reader gets {export(old, 'reader', f't{n}')}, and a superuser {export(old, 'NONE', f't{n}')}")
        print("  through a router:", *(answer(db, sql) for sql in (
            f"SELECT relkind, relrowsecurity, has_table_privilege('reader', oid, 'SELECT') FROM pg_class WHERE oid = 't{n}'::regclass",
            f"ALTER TABLE t{n} ADD CHECK (k > 0)")))
