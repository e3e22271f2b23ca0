#!/usr/bin/python3
"""A join sees all of a cross-store transaction or none, although a migration has overtaken its plans (P4, P6). It gives the table another name while
the transaction is open, or a trigger while the write waits for its lock.

The router is paused between the decision and COMMIT PREPARED only to hold that moment. CONTROL=1 migrates first.
"""
import signal
import time

from helpers import Background
from rig import CONTROL, answer, cluster, connect, send, verdict

# the table written, the migration, and where the row is afterwards
CASES = [
    ("billing.invoices", "ALTER SCHEMA billing RENAME TO accounts", "accounts.invoices"),
    ("events_2027", "ALTER TABLE events RENAME TO history", "events_2027"),
    ("payments", "CREATE TRIGGER book AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION book()", "ledger"),
]

with cluster("shared,s1", nodes=1) as c:
    writer, reader = map(connect, c.routers())
    writer.execute("""CREATE TABLE orders (id int); CREATE SCHEMA billing; CREATE TABLE billing.invoices (id int); CREATE TABLE payments (id int); CREATE TABLE ledger (id int);
        CREATE TABLE events (id int) PARTITION BY LIST (id); CREATE TABLE events_2027 PARTITION OF events DEFAULT;
        CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO ledger VALUES (NEW.id); RETURN NULL; END $$;
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.25); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()""")
    c.split("g", "billing.invoices,events,payments,ledger", "s1")
    first, second, router, seen = connect(c.primary("shared")["dsn"]), connect(c.primary("s1")["dsn"]), c.pids("router-1"), []
    for n, (before, migration, after) in enumerate(CASES):
        reader.execute(f"BEGIN; {migration}" + "; COMMIT" * CONTROL)
        writer.execute(f"BEGIN; INSERT INTO orders VALUES ({n}); NOTIFY makes_this_store_decide")
        insert = Background(lambda: writer.execute(f"INSERT INTO {after if CONTROL and n == 0 else before} VALUES ({n})"))
        while insert.is_alive() and not second.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount:
            time.sleep(0.005)
        reader.execute("COMMIT")
        insert.join()
        join = f"SELECT (SELECT count(*) FROM orders WHERE id = {n}), (SELECT count(*) FROM {after} WHERE id = {n})"
        reader.execute(join)
        commit = Background(lambda: writer.execute("COMMIT"))
        while commit.is_alive() and not first.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount:
            time.sleep(0.005)
        c.paused = router
        send(router, signal.SIGSTOP)
        time.sleep(0.27)
        seen.append(answer(reader, join))
        c.resume()
        commit.join()
    verdict(all(got in ([(0, 0)], [(1, 1)]) for got in seen), f"the joins counted (orders, other half): {seen}")
