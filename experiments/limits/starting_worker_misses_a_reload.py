#!/usr/bin/python3
"""On two ordinary servers, a subscription's worker that is starting misses a reload, and so never copies a table. See journal/unexplained.md.

Run it from the project's root: CLEAVE=unused PORT=20000 /usr/bin/python3 experiments/limits/starting_worker_misses_a_reload.py
"""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "test/finds/moves")
from common import until
from rig import PORT, answer, connect, family, having_title, plain


def allow(workers: int) -> None:
    subscriber.execute(f"ALTER SYSTEM SET max_sync_workers_per_subscription = {workers}")
    subscriber.execute("SELECT pg_reload_conf()")
    assert until(lambda: answer(subscriber, "SHOW max_sync_workers_per_subscription") == [(str(workers),)], 30)


# post_auth_delay holds a worker between its fork and its own signal handlers.
with plain(PORT, "-c wal_level=logical") as source, plain(settings="-c wal_retrieve_retry_interval=200ms -c post_auth_delay=2") as copy:
    app, subscriber = connect(source), connect(copy)
    app.execute("CREATE TABLE t AS SELECT 1 id; CREATE PUBLICATION p FOR TABLE t")
    subscriber.execute("CREATE TABLE t (id int)")
    postmaster = int(answer(subscriber, "SELECT pg_read_file('postmaster.pid')")[0][0].split()[0])
    allow(0)
    subscriber.execute(f"CREATE SUBSCRIPTION s CONNECTION '{source}' PUBLICATION p")
    assert until(lambda: having_title(family(postmaster), "for subscription"), 30)
    allow(2)
    print("copied within 15 s of a reload at the worker's start:", until(lambda: answer(subscriber, "TABLE t"), 15))
    print("the worker runs:", answer(subscriber, "SELECT latest_end_lsn IS NOT NULL FROM pg_stat_subscription"))
    allow(2)
    print("copied after a second reload:", until(lambda: answer(subscriber, "TABLE t"), 15))
