#!/usr/bin/python3
"""A hot row's holder changes a unique column of its row, and gets 23503 for a child that a commit which it has seen has moved away (P6, P7).

An update of a row that the transaction has locked passes no barrier (runHeld, in internal/router/exec/held.go). That asks only whether the table
has crossed parents, and its keys look at the children too. PostgreSQL's check does not wait for a child whose reference is being changed.
The pause of a router only widens a window that every cross-store commit has. With CONTROL=1 the holder waits until that commit is answered.
"""
import signal
import threading
import time

from crowd import CONTROL, answer, cluster, connect, heat, verdict
from rig import send

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL, code text UNIQUE); INSERT INTO stock SELECT i, 1000, 'c' || i FROM generate_series(0, 9) i;
    CREATE TABLE labels (id int PRIMARY KEY, code text REFERENCES stock (code)); INSERT INTO labels SELECT id, code FROM stock;
    CREATE TABLE invoices (id int PRIMARY KEY);
    CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.3); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON invoices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()"""
RELABEL = "BEGIN; INSERT INTO invoices VALUES ({0}); NOTIFY makes_this_store_decide; UPDATE labels SET code = 'c9' WHERE id = {0}"

with cluster("shared,s1", nodes=1) as c:
    dsns, got = c.routers(), []
    writer, holder = map(connect, dsns)
    writer.execute(SCHEMA)
    c.split("stock", "stock,labels", "s1")
    router, decider = c.pids("router-1"), connect(c.primary("shared")["dsn"])
    for row in 1, 2, 3:
        writer.execute(f"BEGIN; INSERT INTO invoices VALUES (-{row}); UPDATE stock SET qty = 1 WHERE id = 8; UPDATE labels SET code = NULL WHERE id = 8; COMMIT")
        heat(dsns[1])
        holder.execute("BEGIN")
        holder.execute(f"SELECT id FROM stock WHERE id = {row} FOR UPDATE")
        writer.execute(RELABEL.format(row))
        (commit := threading.Thread(target=answer, args=(writer, "COMMIT"))).start()
        while commit.is_alive() and not decider.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount:
            time.sleep(0.005)
        if CONTROL:
            commit.join()
        else:
            c.paused += router
            send(router, signal.SIGSTOP)
        deadline = time.monotonic() + 5
        while not (seen := holder.execute(f"SELECT FROM invoices WHERE id = {row}").rowcount) and time.monotonic() < deadline:
            time.sleep(0.005)
        if seen:
            got.append(answer(holder, f"UPDATE stock SET code = 'new{row}' WHERE id = {row}"))
        holder.execute("ROLLBACK")
        c.resume()
        commit.join()
    verdict("ERROR 23503" not in got, f"expected UPDATE 1 each time, since the holder had seen the commit that took the row's only child away; got {got}")
