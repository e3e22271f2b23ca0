#!/usr/bin/python3
"""The ids that an insert's trigger and its default's function draw after a deferred update show in the row's order, also under faults."""
from billing import BILL, play

play("""CREATE SEQUENCE bill_numbers OWNED BY bills.number; CREATE FUNCTION next_number() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('bill_numbers') $$;
    ALTER TABLE bills ALTER number SET DEFAULT next_number()""", BILL, 'INSERT INTO bills ("order", product, number) VALUES (%s, %s, NULL), (%s, %s, NULL)')
