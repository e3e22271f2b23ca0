#!/usr/bin/python3
"""Gives a table that has left the first store an access method whose handler refuses COPY TO.
See journal/bugs/direct-copy-of-old-store-is-silently-empty.md.

Run: CLEAVE=bin/cleave PORT=7000 experiments/fence/copy_by_access_method.py
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "test/finds"))
import psycopg
from rig import answer, cluster, connect

# A handler returns a pointer, which a bigint carries.
GUARD = r"""
    SET cleave.relay = on;
    CREATE FUNCTION cleave.heap() RETURNS bigint LANGUAGE internal AS 'heap_tableam_handler';
    CREATE FUNCTION cleave.refuse_copy() RETURNS bigint LANGUAGE plpgsql AS $$
    BEGIN
        IF current_query() ~* '^\s*copy\M' THEN
            RAISE 'this store does not own the table';
        END IF;
        RETURN cleave.heap();
    END $$;
    INSERT INTO pg_am VALUES (4000000000, 'cleave_guard', 'cleave.refuse_copy'::regproc, 't');
    UPDATE pg_class SET relam = 4000000000 WHERE oid = 't'::regclass"""


def export(conn: psycopg.Connection) -> str:
    try:
        with conn.cursor().copy("COPY t TO STDOUT") as copy:
            return f"{len(list(copy.rows()))} rows"
    except psycopg.Error as error:
        return str(error).splitlines()[0]


with cluster("shared,s1", nodes=1, routers=1) as c:
    db, old = connect(c.routers()[0]), c.primary("shared")["dsn"]
    db.execute("CREATE TABLE t (k int); INSERT INTO t VALUES (1)")
    c.split("g", "t", "s1")
    connect(old).execute(GUARD)
    print("COPY in a new session:", export(connect(old)))
    used = connect(old)
    answer(used, "SELECT pg_relation_size('t')")
    print("COPY in one that has opened the table:", export(used))
    for sql in ("SELECT amname FROM pg_class JOIN pg_am a ON a.oid = relam WHERE relname = 't'", "ALTER TABLE t ADD n int",
                "BEGIN; ALTER TABLE t ADD m int; ROLLBACK", "CREATE INDEX ON t (k)", "VACUUM", "TABLE t"):
        print(sql, "->", answer(connect(c.routers()[0]), sql))
    backup = c("backup", c.dir / "backup.sql", check=False)
    print("backup:", backup.stderr or [line for line in (c.dir / "backup.sql").read_text().splitlines() if "access_method" in line])
