#!/usr/bin/python3
"""A fetched column names its table in its description, also in RETURNING, in a cursor, and after the * of a function or a temporary table.

Promise: T1. The router used to work that out itself, and only for a SELECT whose columns it could count. CONTROL=1 sends a plain join.
"""
from pair import pair
from rig import CONTROL, answer

SCHEMA = """CREATE TABLE c (gone int, id int PRIMARY KEY); CREATE TABLE a_o (gone int, id int PRIMARY KEY, n int);
    ALTER TABLE c DROP gone; ALTER TABLE a_o DROP gone; CREATE VIEW v AS SELECT n, c.id FROM c, a_o"""
JOIN = "SELECT c.id, n FROM c, a_o"
QUERIES = [
    "UPDATE a_o SET n = 1 FROM c WHERE c.id = a_o.id RETURNING c.id, n",
    "SELECT g.*, c.id, n FROM c, a_o, generate_series(1, 2) g",
    "DELETE FROM c USING a_o WHERE c.id = a_o.id RETURNING *",
    "WITH w AS (UPDATE a_o SET n = 1 FROM c RETURNING n, c.id) SELECT * FROM w",
    "SELECT (json_each('{}')).*, v.*, id FROM v JOIN a_o USING (id)",
    "SELECT id FROM c UNION SELECT n FROM a_o",
    "BEGIN; DECLARE k CURSOR FOR " + JOIN + " WHERE n IN (1, 2) ORDER BY 2; FETCH k",
]


def origins(conn, result):
    assert not result.error_message, result.error_message
    return [(answer(conn, f"SELECT relname FROM pg_class WHERE oid = {result.ftable(i)}"), result.ftablecol(i)) for i in range(result.nfields)]


def compare(what, conns, ask=None):
    got, expected = (origins(conn, ask(conn.pgconn) if ask else conn.pgconn.exec_(what.encode())) for conn in conns)
    p.judge(what, expected, got)


with pair(SCHEMA, s2="") as p:
    both = p.ours, p.theirs
    for sql in [JOIN] if CONTROL else QUERIES:
        compare(sql, both)
    if not CONTROL:
        compare("the cursor as a portal", both, lambda conn: conn.describe_portal(b"k"))
        compare("a prepared FETCH", both, lambda conn: conn.prepare(b"f", b"FETCH k") and conn.describe_prepared(b"f"))
        compare("CREATE TABLE fresh (x int); SELECT n, x FROM a_o, fresh", both)
        p.both("ROLLBACK")
        for columns in "x int", "x int, y int":
            sessions = p.connect()
            for conn in sessions:
                conn.execute(f"CREATE TEMP TABLE t ({columns})")
            compare("SELECT t.*, n FROM t, a_o", sessions)
    p.finish()
