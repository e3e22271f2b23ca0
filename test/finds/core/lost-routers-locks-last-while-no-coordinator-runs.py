#!/usr/bin/python3
"""The locks of a router that hangs are freed although no coordinator runs: those of an open transaction, and those of a commit that it has
left undecided. CONTROL=1 leaves the coordinators running.
"""
# Judges time.
import threading

from common import stop, until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    one, committer, two = (connect(dsns[n]) for n in (0, 0, 1))
    one.execute("""CREATE TABLE a AS SELECT 0 AS n; CREATE TABLE b AS SELECT 0 AS n; CREATE TABLE far AS SELECT 0 AS n;
        CREATE FUNCTION stuck() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(60); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER stuck AFTER UPDATE ON b INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION stuck()""")
    c.split("g", "far", "s1")
    if not CONTROL:
        stop(c, "coordinator-1", "coordinator-2")
    store = connect(c.primary("s1")["dsn"])
    one.execute("BEGIN; UPDATE a SET n = 1")
    committer.execute("BEGIN; UPDATE b SET n = 1; NOTIFY makes_this_store_decide; UPDATE far SET n = 1")
    threading.Thread(target=answer, args=(committer, "COMMIT"), daemon=True).start()
    until(lambda: store.execute("TABLE pg_prepared_xacts").rowcount, 10, "nothing was prepared")
    c.pause("router-1")
    two.execute("SET statement_timeout = '4s'")
    got = [answer(two, f"UPDATE {table} SET n = n + 2 RETURNING n") for table in ("a", "far")]
    verdict(got == [[(2,)]] * 2, f"expected both updates to find 0 and add 2, got {got}")
