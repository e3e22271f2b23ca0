#!/usr/bin/python3
"""A client that has seen a transaction's order sees its invoice (P6), although the invoices' schema was renamed while the decider was committing,
and the router then hung. CONTROL=1 renames first.
"""
import threading

from common import stop, until
from rig import CONTROL, answer, cluster, connect, verdict

RENAME = "ALTER SCHEMA billing RENAME TO accounts"

with cluster("shared,s1", nodes=1) as c:
    writer, reader = map(connect, c.routers())
    writer.execute("""CREATE TABLE orders (id int); CREATE TABLE door (n int); INSERT INTO door VALUES (1); CREATE SCHEMA billing; CREATE TABLE billing.invoices (id int);
        CREATE FUNCTION knock() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM door FOR SHARE; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER knock AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION knock()""")
    c.split("g", "billing.invoices", "s1")
    stop(c, "coordinator-1", "coordinator-2")  # with them the window is 0.7 s
    keeper, store = connect(c.primary("shared")["dsn"]), connect(c.primary("shared")["dsn"])
    if CONTROL:
        reader.execute(RENAME)
    keeper.execute("BEGIN; SELECT FROM door FOR UPDATE")
    writer.execute(f"BEGIN; INSERT INTO orders VALUES (1); NOTIFY makes_this_store_decide; INSERT INTO {'accounts' if CONTROL else 'billing'}.invoices VALUES (1)")
    commit = threading.Thread(target=answer, args=(writer, "COMMIT"))
    commit.start()
    until(lambda: store.execute("SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query = 'COMMIT'").rowcount, 30, "the decider did not begin to commit")
    waited = not CONTROL and answer(reader, "SET lock_timeout = '5s'; " + RENAME) != "SET"  # which is right too
    c.pause("router-1")
    keeper.execute("ROLLBACK")
    until(lambda: answer(reader, "TABLE orders") == [(1,)], 30, "the decider did not commit")
    got = answer(reader, f"TABLE {'billing' if waited else 'accounts'}.invoices")
    c.resume()
    commit.join()
    verdict(got in ([(1,)], "ERROR 40001"), f"after the order, expected its invoice, got {got}")
