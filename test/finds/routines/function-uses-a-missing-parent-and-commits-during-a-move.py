#!/usr/bin/python3
"""From `move` until the flip, a function inserts an order's line, and then bills it at its product's price. The product does not exist yet, and
another session adds it before the function ends. The call commits, and has billed NULL. PostgreSQL gives 23503, or bills the price.
CONTROL=1 begins no move.

Promise: a key between stores gives PostgreSQL's error at the same statement, and stored code writes the rows that one PostgreSQL would.
Cause: one store now runs such code, and the router checks the key only at the end. MindsKeys (cross/routine/ties.go) does not count
a later read of the parent as a way to tell.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE a_products (id int PRIMARY KEY, price int); CREATE TABLE lines (product int REFERENCES a_products);
CREATE TABLE bills (amount int); CREATE TABLE totals (lines int); INSERT INTO totals VALUES (0);
CREATE FUNCTION add_line(wanted int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE cost int;
BEGIN
    INSERT INTO lines VALUES (wanted);
    SELECT price INTO cost FROM a_products WHERE id = wanted;
    INSERT INTO bills VALUES (cost);
    UPDATE totals SET lines = lines + 1;
END $$"""
WAITING = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid'"


def play(dsn: str, server: str) -> list[object]:
    with ThreadPoolExecutor() as pool, connect(dsn) as holder, connect(server) as watcher:
        holder.execute("BEGIN; SELECT FROM totals FOR UPDATE")
        call, deadline = pool.submit(answer, connect(dsn), "SELECT add_line(9)"), time.monotonic() + 30
        while not call.done() and answer(watcher, WAITING) == [(0,)] and time.monotonic() < deadline:
            time.sleep(0.05)
        holder.execute("INSERT INTO a_products VALUES (9, 100); COMMIT")
        return [call.result(), answer(holder, "TABLE bills")]


with pair(SCHEMA, s1="", s2="", stores="shared,s1") as p:
    p.cluster("group", "create", "g", "--owner", "g", "--tables", "a_*")
    if not CONTROL:
        p.cluster("move", "g", "--to", "s1")
    p.judge("the call and its bill", play(p.dsns[1], p.dsns[1]), play(p.dsns[0], p.cluster.primary("shared")["dsn"]))
    p.finish()
