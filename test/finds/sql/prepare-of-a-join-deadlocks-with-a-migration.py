#!/usr/bin/python3
"""A transaction has read a moved table, for which a migration then waits. It can still PREPARE a join of that table, as on one PostgreSQL."""
import time
from concurrent.futures import ThreadPoolExecutor

from pair import pair
from rig import answer, connect

with pair("CREATE TYPE size AS ENUM ('s'); CREATE TABLE cart AS SELECT 1 id; CREATE TABLE a_order AS SELECT 1 id, 's'::size", s2="") as p, ThreadPoolExecutor(1) as pool:
    got = []
    for client, migrator, dsn in zip((p.ours, p.theirs), p.connect(), (p.cluster.primary("s1")["dsn"], p.dsns[1])):
        client.execute("BEGIN; TABLE a_order")
        migration, direct = pool.submit(answer, migrator, "ALTER TABLE a_order ADD note text"), connect(dsn)
        while not direct.execute("SELECT FROM pg_locks WHERE relation = 'a_order'::regclass AND NOT granted").rowcount:
            time.sleep(0.01)
        statements = "PREPARE q AS SELECT id FROM cart JOIN a_order USING (id) WHERE size = $1", "EXECUTE q ('s')", "COMMIT"
        got.append([answer(client, sql) for sql in statements] + [migration.result()])
    p.judge("PREPARE beside a migration", got[1], got[0])
    p.finish()
