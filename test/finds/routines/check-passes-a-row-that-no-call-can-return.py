#!/usr/bin/python3
# Expected to fail.
"""`check` keeps a trigger that fills a row variable with ROW(..., now()), and a function that assigns another's OUT parameters to a record.
From the start of the move, with no flip, each of their runs gets 0A000, and nobody can write the table. CONTROL=1 moves nothing.

Breaks T2, W4 and B3. Cause: only run.keep in internal/cross/routine/run.go sees that a call's result is of type record, once that has run.
Survey (ties.go) never asks for a call's types, and the router does not fall back on the one store that still has all the tables.
"""
from foreseen import blocked_or_served

SCHEMA = """
CREATE TABLE a_orders (id int PRIMARY KEY); CREATE TABLE history (id int, action text, at timestamptz); CREATE TABLE stock (free int, price int); INSERT INTO stock VALUES (5, 7);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    entry history;
BEGIN
    entry := ROW(NEW.id, TG_OP, now());
    INSERT INTO history VALUES (entry.*);
    RETURN NULL;
END $$;
CREATE TRIGGER audit AFTER INSERT ON a_orders FOR EACH ROW EXECUTE FUNCTION audit();
CREATE FUNCTION offer(OUT rest int, OUT cost int) LANGUAGE plpgsql AS $$ BEGIN SELECT free, price INTO rest, cost FROM stock; END $$;
CREATE FUNCTION quote() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN PERFORM FROM a_orders; r := offer(); RETURN r.cost; END $$
"""

blocked_or_served(SCHEMA, ["INSERT INTO a_orders VALUES (1)", "SELECT quote()"], flips=False)
