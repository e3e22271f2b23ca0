#!/usr/bin/python3
"""At a flip a subscriber has copied one of the group's tables, and has no worker for the other. It ends up with each row of both, once."""
from feedkit import advised, logical, until
from rig import answer, connect, plain, verdict

with plain(settings="-c wal_retrieve_retry_interval=200ms -c wal_receiver_status_interval=1") as copy, logical("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    app, subscriber = connect(dsn), connect(copy)

    def allow(workers):
        subscriber.execute(f"ALTER SYSTEM SET max_sync_workers_per_subscription = {workers}")
        subscriber.execute("SELECT pg_reload_conf()")
        assert until(lambda: answer(subscriber, "SHOW max_sync_workers_per_subscription") == [(str(workers),)])

    for conn in app, subscriber:
        conn.execute("CREATE TABLE early (id int); CREATE TABLE late (id int)")
    app.execute("INSERT INTO early VALUES (1); INSERT INTO late VALUES (2); CREATE PUBLICATION changes FOR TABLE early")
    subscriber.execute(f"CREATE SUBSCRIPTION search CONNECTION '{dsn}' PUBLICATION changes")
    assert until(lambda: answer(subscriber, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate = 'r'"))
    allow(0)
    app.execute("ALTER PUBLICATION changes ADD TABLE late")
    subscriber.execute("ALTER SUBSCRIPTION search REFRESH PUBLICATION")
    c("group", "create", "g", "--owner", "g", "--tables", "early,late")
    c("move", "g", "--to", "s1")
    sql, = advised(c("flip", "g", "--carry-feeds").stdout, dsn)
    app.execute("INSERT INTO early VALUES (3); INSERT INTO late VALUES (4)")
    if __name__ == "__main__":  # or else no copy is tried before the advice is followed
        allow(2)
        assert until(lambda: answer(subscriber, """SELECT 1 FROM pg_stat_subscription_stats WHERE sync_error_count > 0
            UNION SELECT 1 FROM pg_subscription_rel HAVING every(srsubstate = 'r')""")), "the old subscription has not tried its copy"
    subscriber.execute(sql)
    app.execute("INSERT INTO early VALUES (5); INSERT INTO late VALUES (6)")
    # A worker that is just starting ignores a reload.
    assert until(lambda: answer(subscriber, "SELECT 1 FROM pg_stat_subscription WHERE subname <> 'search' AND pid IS NOT NULL AND latest_end_lsn IS NOT NULL"))
    allow(2)
    both = "TABLE early UNION ALL TABLE late ORDER BY 1"
    verdict(until(lambda: answer(subscriber, both) == answer(app, both)), f"expected the rows 1 to 6, got {answer(subscriber, both)}")
