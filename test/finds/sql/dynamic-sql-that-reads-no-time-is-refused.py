#!/usr/bin/python3
"""Dynamic SQL in the first store that reads no time is not refused for the transaction's (S18). CONTROL=1 counts without dynamic SQL."""
import time

from pair import pair
from rig import CONTROL, answer

COUNT = "SELECT count(*) INTO n FROM config" if CONTROL else "EXECUTE format('SELECT count(*) FROM %I', t) INTO n"
SCHEMA = f"""CREATE TABLE config (k text); CREATE TABLE a_orders (id int, at timestamptz DEFAULT now());
CREATE TABLE a_invoices (id int); CREATE TABLE a_invoices_log (id int, at timestamptz);
CREATE FUNCTION rows_of(t text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN {COUNT}; RETURN n; END $$;"""
AUDIT = """CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN EXECUTE format('INSERT INTO %I VALUES ($1, now())', TG_TABLE_NAME || '_log') USING NEW.id; RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT ON a_invoices FOR EACH ROW EXECUTE FUNCTION audit()"""

with pair(SCHEMA, s2="") as p:
    p.both(AUDIT)
    invoice, count = "INSERT INTO a_invoices VALUES (1)", "SELECT rows_of('config')"
    for first, second, pause in [(invoice, count, 0)] * 3 + [(count, invoice, 0)] * 3 + [("INSERT INTO a_orders VALUES (1)", count, 0.3)]:
        p.both("BEGIN")
        p.compare(first, may_refuse=False)
        time.sleep(pause)
        p.compare(second, may_refuse=False)
        p.both("ROLLBACK")
    for _ in range(2):  # a real need for another store's time is learnt at the first try
        p.ours.execute("BEGIN")
        got = [answer(p.ours, sql) for sql in (count + ", 1", "SELECT now()", invoice)][-1]
        p.ours.execute("ROLLBACK")
    p.judge("the second try", "INSERT 0 1", got)
    p.finish()
