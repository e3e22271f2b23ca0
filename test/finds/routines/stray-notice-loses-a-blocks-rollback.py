#!/usr/bin/python3
# Expected to fail.
"""A function that spans stores catches an error and returns 'sold out', and the order that its failed block had inserted is committed all the same.
It takes only a notice from the statement itself: client_min_messages = debug, or an alias of over 63 bytes. CONTROL=1 has neither.

Breaks B4, T1 and W2. Cause: run.follow in internal/cross/routine/run.go skips as many notices as it has heard in earlier runs. The first run also
has the notices of the query that checks the call, so the next skips real events, here the block's savepoint. undo then finds none, and goes on.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_orders (id int PRIMARY KEY); CREATE TABLE stock (free int); INSERT INTO stock VALUES (0);
CREATE FUNCTION place(new_id int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    rest int;
BEGIN
    SELECT free INTO rest FROM stock FOR UPDATE;
    BEGIN
        INSERT INTO a_orders VALUES (new_id);
        IF rest < 1 THEN
            RAISE 'sold out';
        END IF;
        UPDATE stock SET free = free - 1;
    EXCEPTION WHEN raise_exception THEN
        RETURN SQLERRM;
    END;
    RETURN 'placed';
END $$
"""

with pair(SCHEMA, s2="") as p:
    p.compare("SELECT place(1) AS " + ("outcome" if CONTROL else "outcome_of_placing_an_order_for_a_customer_with_a_name_that_an_orm_has_made"))
    if not CONTROL:
        p.compare("SET client_min_messages = debug")
    p.compare("SELECT place(2)")
    p.compare("SELECT * FROM a_orders ORDER BY id", may_refuse=False)
    p.finish()
