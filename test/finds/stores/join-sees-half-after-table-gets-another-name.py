#!/usr/bin/python3
"""P4, P6: a join sees all of a cross-store transaction or none, although a migration gave its table another name while it was open.

A participant's marks and its GID's mask (txn/voters.go NoteWrite, xact.MaskOf) have the names that its tables had when it wrote them. ALTER SCHEMA
... RENAME waits for no writer, and nor does the renaming of a partitioned table for a writer of one partition. Barriers and cuts then ask for the
new name, and skip the participant. The router is paused between the decision and COMMIT PREPARED only to hold that moment. CONTROL=1 renames first.
"""
import signal
import time

from helpers import Background
from rig import CONTROL, answer, cluster, connect, send, verdict

# the write, the migration, the table's name after it, and so in the control
CASES = [("billing.invoices", "ALTER SCHEMA billing RENAME TO accounts", "accounts.invoices"), ("events_2027", "ALTER TABLE events RENAME TO history", "events_2027")]

with cluster("shared,s1", nodes=1) as c:
    writer, reader = map(connect, c.routers())
    writer.execute("""CREATE TABLE orders (id int); CREATE SCHEMA billing; CREATE TABLE billing.invoices (id int);
        CREATE TABLE events (id int) PARTITION BY LIST (id); CREATE TABLE events_2027 PARTITION OF events DEFAULT;
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.25); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()""")
    c.split("g", "billing.invoices,events", "s1")
    store, router, seen = connect(c.primary("shared")["dsn"]), c.pids("router-1"), []
    for n, (before, migration, after) in enumerate(CASES):
        writer.execute(f"BEGIN; INSERT INTO {before} VALUES (-1); ROLLBACK")
        if CONTROL:
            reader.execute(migration)
        writer.execute(f"BEGIN; INSERT INTO orders VALUES ({n}); NOTIFY makes_this_store_decide; INSERT INTO {after if CONTROL else before} VALUES ({n})")
        if not CONTROL:
            migrating = Background(lambda: reader.execute(migration))
            migrating.join(2)
            if migrating.is_alive():  # it waits for the writer, which is right too
                writer.execute("COMMIT"), migrating.join()
                continue
        join = f"SELECT (SELECT count(*) FROM orders WHERE id = {n}), (SELECT count(*) FROM {after} WHERE id = {n})"
        reader.execute(join)
        commit = Background(lambda: writer.execute("COMMIT"))
        while commit.is_alive() and not store.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount:
            time.sleep(0.005)
        c.paused = router
        send(router, signal.SIGSTOP)
        time.sleep(0.27)
        seen.append(answer(reader, join))
        c.resume(), commit.join()
    verdict([(1, 0)] not in seen, f"the joins counted (orders, other half): {seen}")
