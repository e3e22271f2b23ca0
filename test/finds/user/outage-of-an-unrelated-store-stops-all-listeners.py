#!/usr/bin/python3
"""While any seeded store is down, no client can LISTEN. A job queue, its NOTIFY and its worker all stay in the first store, and the store
that is down holds one unrelated table and no stored code that notifies. The worker is disconnected (57P02), and each new LISTEN waits
10 s and gets 40001, for as long as the outage lasts, while jobs go on being queued. Breaks T11: "Other work goes on, except for schema
changes and writes to tables with a commit in doubt". The script lets the worker reconnect, and asks only that it can then hear a job.
"""
import pathlib
import select
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, verdict


def hears(dsn, producer):
    """A new worker listens, and a job is queued."""
    heard = []
    with connect(dsn) as worker:
        worker.add_notify_handler(heard.append)
        if (said := answer(worker, "LISTEN jobs")) != "LISTEN":
            return said
        answer(producer, "INSERT INTO jobs DEFAULT VALUES")
        deadline = time.monotonic() + 20
        while not heard and time.monotonic() < deadline:
            select.select([worker], [], [], 0.2)
            if (said := answer(worker, "SELECT 1")) != [(1,)]:
                return said
    return "heard" if heard else "silence"


with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    producer = connect(dsn)
    producer.execute("""
        CREATE TABLE jobs (id serial PRIMARY KEY);
        CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NOTIFY jobs; RETURN NULL; END $$;
        CREATE TRIGGER wake AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION wake();
        CREATE TABLE reviews (id int PRIMARY KEY)""")
    c.split("g", "reviews", "s1")
    assert hears(dsn, producer) == "heard"
    if not CONTROL:
        c("dev", "stop", "s1-1", "--dir", c.dir)
    queued = answer(producer, "INSERT INTO jobs DEFAULT VALUES")
    tries = []
    while len(tries) < 3 and "heard" not in tries:
        try:
            tries.append(hears(dsn, producer))
        except psycopg.OperationalError as error:
            tries.append(str(error))
    verdict("heard" in tries, f"expected a new worker to hear a job of the first store, got {tries}, while queueing one gave {queued!r}")
