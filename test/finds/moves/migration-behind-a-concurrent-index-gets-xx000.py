#!/usr/bin/python3
"""A rewrite that has waited for CREATE INDEX CONCURRENTLY succeeds. A TRUNCATE may be told to try again. An event trigger holds that build at its end until
the rewrite waits for it. CONTROL=1 changes nothing."""
import concurrent.futures
import sys

sys.dont_write_bytecode = True
from common import until
from rig import answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c, concurrent.futures.ThreadPoolExecutor() as pool:
    dsn, direct, got = c.routers()[0], connect(c.primary("shared")["dsn"]), []
    connect(dsn).execute("""CREATE TABLE t (k int); CREATE FUNCTION hold() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(7); END';
        CREATE EVENT TRIGGER a ON ddl_command_end WHEN TAG IN ('CREATE INDEX') EXECUTE FUNCTION hold()""")
    for sql in "ALTER TABLE t ALTER k TYPE bigint", "VACUUM FULL t", "TRUNCATE t", "DROP TABLE t":
        direct.execute("SELECT pg_advisory_lock(7)")
        tasks = []
        for statement, wait in ("CREATE INDEX CONCURRENTLY ON t ((1))", "advisory"), (sql, "transactionid"):
            tasks.append(pool.submit(answer, connect(dsn), statement))
            assert until(lambda: answer(direct, "SELECT 1 FROM pg_stat_activity WHERE wait_event = %s AND query = %s", [wait, statement]), 60)
        direct.execute("SELECT pg_advisory_unlock(7)")
        got += [task.result() for task in tasks]
    verdict(got[::2] == ["CREATE INDEX"] * 4 and got[1::2] in (["ALTER TABLE", "VACUUM", emptied, "DROP TABLE"] for emptied in ("TRUNCATE TABLE", "ERROR 40001")), f"got {got}")
