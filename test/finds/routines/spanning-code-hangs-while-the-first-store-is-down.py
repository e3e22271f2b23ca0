#!/usr/bin/python3
# Expected to fail.
# Judges time.
"""The first store is down. An INSERT fires a trigger that uses only two other stores, and gets no answer for as long as that lasts. It keeps its
stock row locked meanwhile, so that plain updates of that row hang too. It takes a result type that the router has not met since it
started, or since the last schema change. CONTROL=1 has the trigger fire once before the outage.

Breaks T11, T13 and B3. Cause: caller.TypeName in internal/router/front/routine.go asks the first store for a type's name, even int4's, and
Store.Pool waits for that store with no limit.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """
CREATE TABLE log (n int); CREATE TABLE a_lines (sku int); CREATE TABLE b_stock (sku int PRIMARY KEY, free int); INSERT INTO b_stock VALUES (1, 100);
CREATE FUNCTION reserve() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    rest int;
BEGIN
    UPDATE b_stock SET free = free - 1 WHERE sku = NEW.sku RETURNING free INTO rest;
    IF rest < 0 THEN
        RAISE 'sold out';
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER reserve AFTER INSERT ON a_lines FOR EACH ROW EXECUTE FUNCTION reserve()
"""
PATIENCE = 45  # seconds; the promise is 10

with cluster("shared,s1,s2", nodes=1, routers=1) as c:
    client = connect(c.routers()[0])
    client.execute(SCHEMA)
    c.split("ga", "a_lines", "s1")
    c.split("gb", "b_stock", "s2")
    if CONTROL:
        client.execute("INSERT INTO a_lines VALUES (1)")
    client.execute(f"SET statement_timeout = '{PATIENCE}s'")
    c("dev", "stop", c.primary("shared")["name"], "--dir", c.dir)
    answer(client, "SELECT FROM log")  # fails once the router knows that the store is down
    began = time.monotonic()
    got = answer(client, "INSERT INTO a_lines VALUES (1)")
    took = time.monotonic() - began
    verdict(took < PATIENCE - 1, f"expected an answer within 10 s, got {got} after {took:.0f} s")
