#!/usr/bin/python3
"""B6, P3: a reversal is not refused for drifted schemas, with advice to change them by hand, only because a migration is half way through its commit.

seed.WithoutDDL holds a lock in the first store, which a migration that this store decides lets go of at its decision. seed/compare.go then
describes the other stores with no barrier, while they are still prepared. A fault run met this with both coordinators running; here they are stopped
for a while to hold the moment. CONTROL=1 lets the router finish its commit.
"""
import signal
import time

from helpers import Background, until
from rig import CONTROL, cluster, connect, send, verdict

with cluster("shared,s1", nodes=1) as c:
    writer = connect(c.routers()[0])
    writer.execute("""CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE migrations (id int);
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.5); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON migrations INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()""")
    c.split("g", "orders", "s1", finish=False)
    store, router = connect(c.primary("shared")["dsn"]), c.pids("router-1")
    for name in ("coordinator-1", "coordinator-2"):
        c("dev", "stop", name, "--dir", c.dir)
    writer.execute("BEGIN; CREATE TABLE notes (id int); INSERT INTO migrations VALUES (1); NOTIFY makes_this_store_decide")
    commit = Background(lambda: writer.execute("COMMIT").statusmessage)
    while commit.is_alive() and not store.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount:
        time.sleep(0.005)
    c.paused = router * (not CONTROL)
    send(c.paused, signal.SIGSTOP)
    until(lambda: store.execute("SELECT FROM migrations").rowcount, 10, "the first store did not decide")
    store.close()
    reversal = Background(lambda: c("reverse", "g", check=False))
    reversal.join(8)
    c.resume(), commit.join(), reversal.join()
    verdict(reversal.result.returncode == 0, f"the migration got {commit.result}; the reversal said: {reversal.result.stderr[-400:]}")
