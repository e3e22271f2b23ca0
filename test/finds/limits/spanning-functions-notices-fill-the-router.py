#!/usr/bin/python3
# Expected to fail.
"""A function that uses two stores and raises a notice in a loop makes the router keep every notice, at about 1 kB each, with no limit.

One call with 2,000,000 short notices takes over 2 GB of a router that is told to have 1 GiB to spare. A router with a memory limit is killed, with all its sessions.
One PostgreSQL streams them, and so does the router while the function's tables are in one store, which is the control.
Breaks Q5 and W6: a call beyond 128 MiB should get 54000. That passes too.

Cause: notices.Notice in internal/router/front/routine.go appends each notice of a run, and nothing counts them against routine.MaxBytes.
The arguments of guessed calls arrive as such notices too, so a loop of inserts that each name a large variable does the same.
"""
from memory import CONTROL, SPARE, answer, cluster, connect, peak, router_pid, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""
        CREATE TABLE item (id int PRIMARY KEY);
        CREATE TABLE job (items int);
        CREATE FUNCTION import(n int) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE found_items int;
        BEGIN
            SELECT count(*) INTO found_items FROM item;
            INSERT INTO job VALUES (found_items);
            FOR i IN 1..n LOOP RAISE NOTICE 'step %', i; END LOOP;
            RETURN n;
        END $$""")
    c.split("g", "item,job" if CONTROL else "item", "s1")
    pid = router_pid(c)
    before = peak(pid)
    got = answer(conn, "SELECT import(2000000)")
    grown = peak(pid) - before
    if got == "ERROR 40001" and grown < SPARE:
        raise RuntimeError("the call was refused for another reason")
    verdict(got in ([(2000000,)], "ERROR 54000", "ERROR 53200") and grown < SPARE, f"expected the call or 54000 in under {SPARE} MiB, got {got} and a router that grew by {grown} MiB")
