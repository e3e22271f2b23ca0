#!/usr/bin/python3
"""A deferred trigger's own writes keep their deferred checks and triggers, also if it locks a row. The control's triggers take no lock."""
from pair import pair
from rig import CONTROL

LOCK = "PERFORM FROM accounts" + ("" if CONTROL else " FOR UPDATE")
SCHEMA = f"""
CREATE TABLE a_moved (n int); CREATE TABLE accounts AS SELECT 1 AS id;
CREATE TABLE orders (id int); CREATE TABLE entries (amount int); CREATE TABLE balances (total int);
CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN {LOCK}; INSERT INTO entries VALUES (10); INSERT INTO entries VALUES (-10); RETURN NULL; END $$;
CREATE FUNCTION balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO balances SELECT sum(amount) FROM entries; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER post AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post();
CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balance();

CREATE TABLE shipments (id int); CREATE TABLE invoices (id int PRIMARY KEY); CREATE TABLE lines (invoice int REFERENCES invoices INITIALLY DEFERRED);
CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN {LOCK}; INSERT INTO lines VALUES (NEW.id); INSERT INTO invoices VALUES (NEW.id); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER bill AFTER INSERT ON shipments INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION bill();
"""
with pair(SCHEMA, s2="") as p:
    for sql in ("INSERT INTO orders VALUES (1)", "SELECT * FROM balances", "INSERT INTO shipments VALUES (1)"):
        p.compare(sql)
    p.finish()
