#!/usr/bin/python3
"""The database has tablespaces from before a move, and tables in them, which the new store lacks. Each way to name one must do what it does in one PostgreSQL."""
import os
import shutil
import tempfile

from archivekit import say
from rig import answer, cluster, connect, plain, verdict

SETUP = """CREATE TABLE orders (id int PRIMARY KEY USING INDEX TABLESPACE cold, n int) TABLESPACE cold; INSERT INTO orders VALUES (1, 1);
    CREATE TABLE events (month int) PARTITION BY LIST (month); CREATE ROLE clerk; GRANT ALL ON SCHEMA public TO clerk;
    CREATE FUNCTION add_month(n int) RETURNS void LANGUAGE plpgsql AS $$
        BEGIN EXECUTE format('CREATE TABLE events_%s PARTITION OF events FOR VALUES IN (%1$s) TABLESPACE cold', n); END $$"""
STATEMENTS = """SELECT add_month(1)
DO $$ BEGIN ALTER TABLE events_1 SET TABLESPACE spare; END $$
CREATE TABLE parts (n int UNIQUE USING INDEX TABLESPACE cold) PARTITION BY LIST (n) TABLESPACE cold
CREATE TABLE parts_1 PARTITION OF parts FOR VALUES IN (1)
ALTER TABLE parts SET TABLESPACE spare
CREATE TABLE copied TABLESPACE cold AS SELECT 1 AS n
CREATE MATERIALIZED VIEW shown TABLESPACE cold AS SELECT 1 AS n
CREATE SCHEMA more CREATE TABLE t (n int) TABLESPACE cold
CREATE INDEX by_n ON orders (n) TABLESPACE cold
CREATE INDEX CONCURRENTLY by_both ON orders (id, n) TABLESPACE cold
CREATE INDEX CONCURRENTLY by_typo ON orders (id, n) TABLESPACE typo
REINDEX (TABLESPACE spare) INDEX by_n
REINDEX (TABLESPACE spare) INDEX CONCURRENTLY by_both
REINDEX (TABLESPACE typo) INDEX by_n
ALTER TABLE orders SET TABLESPACE spare, ADD note text
ALTER TABLE orders SET TABLESPACE typo
ALTER TABLE ALL IN TABLESPACE spare SET TABLESPACE cold
ALTER TABLESPACE cold SET (random_page_cost = 8)
GRANT CREATE ON TABLESPACE cold, pg_default TO clerk
COMMENT ON TABLESPACE cold IS 'slow'
ALTER TABLESPACE spare OWNER TO clerk
BEGIN; ALTER TABLESPACE spare RENAME TO other; CREATE TABLE renamed () TABLESPACE other; COMMIT
SET default_tablespace = cold
SET temp_tablespaces = cold, other
CREATE TABLE by_default (n int)
SELECT n FROM orders
SHOW default_tablespace
RESET ALL
BEGIN; SET LOCAL default_tablespace = other; CREATE TABLE by_local (n int); COMMIT
BEGIN; UPDATE orders SET n = 2; SET default_tablespace = other; UPDATE orders SET n = 3; CREATE TABLE by_block (n int); COMMIT
CREATE TABLE after_block (n int)
SET default_tablespace = typo
RESET default_tablespace
BEGIN; SET LOCAL temp_tablespaces = cold; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT n FROM orders; COMMIT
DROP TABLESPACE other
DROP TABLESPACE typo
DROP TABLESPACE IF EXISTS typo
SELECT relname, spcname FROM pg_class JOIN pg_tablespace t ON t.oid = reltablespace WHERE t.oid >= 16384 AND relname !~ '^pg_toast' ORDER BY 1"""

with tempfile.TemporaryDirectory() as folders, cluster(nodes=1, routers=1) as c, plain() as reference:
    os.chmod(folders, 0o755)
    sides = connect(reference), connect(c.routers()[0])
    for side, conn in enumerate(sides):
        for name in "cold", "spare":
            os.mkdir(folder := f"{folders}/{name}{side}")
            if os.geteuid() == 0:
                shutil.chown(folder, "postgres")
            conn.execute(f"CREATE TABLESPACE {name} LOCATION '{folder}'")
        conn.execute(SETUP)
    c.split("orders", "orders", "s1")
    differ = []
    for sql in STATEMENTS.splitlines():
        if (got := [answer(conn, sql) for conn in sides])[0] != got[1]:
            differ.append(sql)
            say(sql, got)
            sides[1].execute("ROLLBACK")
    verdict(not differ, f"these differ: {differ}")
