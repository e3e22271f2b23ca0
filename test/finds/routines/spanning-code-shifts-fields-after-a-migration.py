#!/usr/bin/python3
# Expected to fail.
"""A migration drops a column while a spanning function waits for that table's lock. Its %ROWTYPE variable then has the old layout, so it
bills the next column's amount, and commits. A trigger's NEW does the same in a transaction that was open across a migration. After a plain ADD COLUMN
such a transaction gets 22P02, and leaves its pooled connection a plan by which later ones' audit rows lack the column. CONTROL=1 has each migration
end before the transaction begins.

Breaks T1, W2 and P1. Cause: caller.Evaluate in internal/router/front/routine.go runs the copy in the transaction's first store, and takes no lock there.
So that backend reads no invalidations, and keeps its cached row type, while the values come by place from a store that has the new one.
"""
import threading
import time

from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE a_orders (id int, old_code int, total int, tip int); INSERT INTO a_orders VALUES (1, 0, 100, 5);
CREATE TABLE a_refunds (id int, old_code int, amount int, fee int);
CREATE TABLE invoices (what text, amount int);
CREATE FUNCTION bill(order_id int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    o a_orders%ROWTYPE;
BEGIN
    SELECT * INTO o FROM a_orders WHERE id = order_id;
    INSERT INTO invoices VALUES ('order', o.total);
    RETURN o.total;
END $$;
CREATE FUNCTION credit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.amount > 0 THEN
        INSERT INTO invoices VALUES ('refund', -NEW.amount);
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER credit AFTER INSERT ON a_refunds FOR EACH ROW EXECUTE FUNCTION credit();
CREATE TABLE a_users (id int); CREATE TABLE history (body jsonb);
CREATE FUNCTION remember() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    rows jsonb;
BEGIN
    SELECT jsonb_agg(fresh) INTO rows FROM fresh;
    INSERT INTO history VALUES (rows);
    RETURN NULL;
END $$;
CREATE TRIGGER remember AFTER INSERT ON a_users REFERENCING NEW TABLE AS fresh FOR EACH STATEMENT EXECUTE FUNCTION remember()
"""
REFUND = "INSERT INTO a_refunds (id, amount, fee) VALUES (1, 30, 2)"
WAITING = "SELECT count(*) FROM pg_locks WHERE NOT granted"


def story(client, migrator, watcher) -> object:
    """Returns what has been stored, each once. So a transaction that fails makes no difference."""
    client.execute("SELECT bill(1)")
    migrator.execute("BEGIN; ALTER TABLE a_orders DROP COLUMN old_code" + ("; COMMIT" if CONTROL else ""))
    call = threading.Thread(target=answer, args=(client, "SELECT bill(1)"))
    call.start()
    while call.is_alive() and not any(conn.execute(WAITING).fetchone()[0] for conn in watcher):
        time.sleep(0.02)
    if not CONTROL:
        migrator.execute("COMMIT")
    call.join()

    client.execute(f"BEGIN; SELECT FROM invoices; {REFUND}; COMMIT")
    if not CONTROL:
        client.execute("BEGIN; SELECT FROM invoices")
    migrator.execute("ALTER TABLE a_refunds DROP COLUMN old_code, ADD COLUMN code int")
    answer(client, REFUND)
    answer(client, "COMMIT")

    client.execute("BEGIN; SELECT FROM invoices; INSERT INTO a_users VALUES (1); ROLLBACK")
    if not CONTROL:
        client.execute("BEGIN; SELECT FROM invoices")
    migrator.execute("ALTER TABLE a_users ADD COLUMN email text DEFAULT 'none'")
    answer(client, "INSERT INTO a_users VALUES (1)")
    answer(client, "COMMIT")
    client.execute("BEGIN; SELECT FROM invoices; INSERT INTO a_users VALUES (1); COMMIT")
    return client.execute("SELECT what, amount FROM invoices UNION SELECT body::text, 0 FROM history ORDER BY 1, 2").fetchall()


with pair(SCHEMA, s2="", routers=2) as p:  # so that the migration does not take the client's pooled connections
    got = story(p.ours, connect(p.cluster.routers()[1]), [connect(p.cluster.primary(store)["dsn"]) for store in ("shared", "s1")])
    p.judge("the invoices and the history", story(p.theirs, p.connect()[1], [p.connect()[1]]), got)
    p.finish()
