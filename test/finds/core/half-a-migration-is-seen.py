#!/usr/bin/python3
"""A migration replaces a function and records its version, in one transaction. Its router is lost in the commit. A client that has
read the new version gets the new function's answer in every store."""
import signal
import threading

from common import stop, until
from rig import CONTROL, answer, cluster, connect, send, verdict

with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    migrator, client = connect(dsns[0]), connect(dsns[1])
    migrator.execute("""CREATE TABLE versions (n int); CREATE TABLE orders (tax int);
        CREATE FUNCTION tax() RETURNS int LANGUAGE sql STABLE RETURN 19;
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.5); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON versions INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()""")
    c.split("g", "orders", "s1")
    stop(c, "coordinator-1", "coordinator-2")  # with them the window is 0.7 s
    router, first = c.pids("router-1"), connect(c.primary("shared")["dsn"])
    migrator.execute("BEGIN; CREATE OR REPLACE FUNCTION tax() RETURNS int LANGUAGE sql STABLE RETURN 21; INSERT INTO versions VALUES (2)")
    commit = threading.Thread(target=answer, args=(migrator, "COMMIT"), daemon=True)
    commit.start()
    until(lambda: first.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount, 10, "the decider did not begin to commit")
    commit.join() if CONTROL else send(router, signal.SIGKILL)
    until(lambda: answer(client, "SELECT n FROM versions") == [(2,)], 10, "the migration was not committed")
    got = answer(client, "INSERT INTO orders VALUES (tax()) RETURNING tax")
    verdict(got in ([(21,)], "ERROR 40001"), f"after reading version 2, expected its tax of 21, got {got}")
