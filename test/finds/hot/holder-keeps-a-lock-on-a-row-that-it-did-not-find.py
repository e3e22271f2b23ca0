#!/usr/bin/python3
"""A hot row's holder has seen a cross-store commit, and asks to lock a row that no longer meets its condition. It gets no row, and yet keeps
that row locked, so that others' NOWAIT fails and their SKIP LOCKED misses it. One PostgreSQL would not have touched the row (P6, T1).

Its lock by key runs ahead of the barrier (lockAhead, in internal/router/exec/held.go), and finds the row's old version. PostgreSQL keeps a lock
whose second look at the condition fails, and no savepoint takes that first run back.
The pause of a router only widens a window that every cross-store commit has. With CONTROL=1 the holder waits until that commit is answered.
"""
import signal
import threading
import time

from crowd import CONTROL, STOCK, answer, cluster, connect, heat, verdict
from rig import send

SCHEMA = STOCK + """CREATE TABLE parcels (id int PRIMARY KEY, state text); INSERT INTO parcels SELECT i, 'unpaid' FROM generate_series(0, 3) i;
    CREATE TABLE invoices (id int PRIMARY KEY);
    CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.3); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON invoices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()"""
PAY = "BEGIN; INSERT INTO invoices VALUES ({0}); NOTIFY makes_this_store_decide; UPDATE parcels SET state = 'paid' WHERE id = {0}"

with cluster("shared,s1", nodes=1) as c:
    dsns, missed = c.routers(), []
    writer, holder, packer = map(connect, [*dsns, dsns[1]])
    writer.execute(SCHEMA)
    c.split("stock", "stock,parcels", "s1")
    router, decider = c.pids("router-1"), connect(c.primary("shared")["dsn"])
    writer.execute(PAY.format(0) + "; COMMIT")
    for row in 1, 2, 3:
        heat(dsns[1])
        holder.execute("BEGIN")
        holder.execute("SELECT id FROM stock WHERE id = 1 FOR UPDATE")
        writer.execute(PAY.format(row))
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
        found = answer(holder, f"SELECT id FROM parcels WHERE id = {row} AND state = 'unpaid' FOR UPDATE")
        c.resume()
        commit.join()
        if seen and found == [] and answer(packer, f"SELECT id FROM parcels WHERE id = {row} FOR UPDATE SKIP LOCKED") == []:
            missed.append(row)
        holder.execute("ROLLBACK")
    verdict(not missed, f"expected no parcel to be locked by a statement that did not find it; SKIP LOCKED missed {missed}")
