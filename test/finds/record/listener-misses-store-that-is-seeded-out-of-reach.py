#!/usr/bin/python3
"""LISTEN hears every store, or else the session ends with 57P02.

A router cannot reach a store that is not yet in use, as when a firewall has not been opened for it. A client listens, and a group then moves there.
CONTROL=1 leaves the cut out.
"""
import time

from hosts import hosts
from rig import CONTROL, answer, connect, verdict

with hosts() as c:
    near, far = c.routers()
    writer, heard = connect(near), []
    writer.execute("""CREATE TABLE jobs (n int PRIMARY KEY);
        CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('jobs', NEW.n::text); RETURN NULL; END $$;
        CREATE TRIGGER tell AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION tell()""")
    pairs = c.cut("router-2", [] if CONTROL else c.members("s1"))
    listener = connect(far)
    listener.add_notify_handler(lambda n: heard.append(int(n.payload)))
    listener.execute("LISTEN jobs")
    writer.execute("INSERT INTO jobs VALUES (1)")
    c.split("g", "jobs", "s1", finish=False)
    writer.execute("INSERT INTO jobs VALUES (2)")
    c.drop(pairs, mend=True)
    for _ in range(5):
        if answer(connect(far), "SELECT count(*) FROM jobs") == [(2,)]:
            break
    time.sleep(3)
    writer.execute("INSERT INTO jobs VALUES (3)")
    time.sleep(2)
    alive = answer(listener, "SELECT 1") == [(1,)]
    verdict(heard == [1, 2, 3] or not alive, f"expected [1, 2, 3] or the session's end; heard {heard}, and the session is {'alive' if alive else 'ended'}")
