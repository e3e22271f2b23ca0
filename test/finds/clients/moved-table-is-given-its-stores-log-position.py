#!/usr/bin/python3
"""After a move, nothing gives a moved table's rows the log position of their own store. The first store's can still be asked for, stored there, and passed as a value."""
from feedkit import cluster
from rig import answer, connect, verdict

REFUSED = [
    "INSERT INTO changes VALUES (2, pg_current_wal_lsn())",
    "INSERT INTO changes VALUES (3) RETURNING pg_catalog.pg_current_wal_flush_lsn()",
    "SELECT stamp()",
    "ALTER TABLE changes ADD since pg_lsn DEFAULT pg_current_wal_insert_lsn()",
]
KEPT = [
    "INSERT INTO stays VALUES (pg_current_wal_lsn())",
    "BEGIN; INSERT INTO changes VALUES (4, '0/1'); SELECT pg_current_wal_lsn(); COMMIT",
    "SELECT pg_wal_lsn_diff(position, '0/0') FROM changes",
]

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE changes (id int PRIMARY KEY, position pg_lsn); INSERT INTO changes VALUES (1); CREATE TABLE stays (position pg_lsn)")
    c.split("g", "changes", "s1")
    conn.execute("CREATE FUNCTION stamp() RETURNS void LANGUAGE plpgsql AS $$ DECLARE p pg_lsn; BEGIN EXECUTE 'SELECT pg_current_wal_lsn()' INTO p; UPDATE changes SET position = p; END $$")
    wrong = [sql for sql in REFUSED if answer(conn, sql) != "ERROR 0A000"] + [sql for sql in KEPT if "ERROR" in answer(conn, sql)]
    verdict(not wrong, f"wrongly run or refused: {wrong}")
