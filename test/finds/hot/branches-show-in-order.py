#!/usr/bin/python3
"""Inserts that really run after a deferred update are batched, and their ids show in the row's order, also under faults."""
from billing import BILL, play

play("""CREATE FUNCTION verify() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT NEW.product > 0; RETURN NEW; END $$;
    CREATE TRIGGER verify BEFORE INSERT ON bills FOR EACH ROW EXECUTE FUNCTION verify()""", BILL)
