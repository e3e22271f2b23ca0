#!/usr/bin/python3
"""These get no error that blames the client: an upsert whose subquery on another store uses EXCLUDED, a GROUP BY whose primary key
is in brackets or in every grouping set, a cast that a MATERIALIZED CTE keeps from rows that it does not fit, ALTER SEQUENCE ... MAXVALUE,
and adding a serial column with a key to another store. The control moves nothing."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE b_customers (id int PRIMARY KEY, name text);
CREATE TABLE a_orders (id serial PRIMARY KEY, customer int, note text);
CREATE TABLE a_values (kind, value) AS VALUES (1, '5'), (2, 'five');
CREATE TABLE b_kinds (kind, is_number) AS VALUES (1, true), (2, false);
INSERT INTO b_customers VALUES (1, 'Ann');
INSERT INTO a_orders (customer) VALUES (1);
"""
UPSERT = "INSERT INTO a_orders VALUES (1, 1, 'x') ON CONFLICT (id) DO UPDATE SET note ="
GROUPED = "SELECT c.name, count(*) FROM b_customers c JOIN a_orders o ON o.customer = c.id GROUP BY"

with pair(SCHEMA, *(("", "") if CONTROL else ())) as p:
    p.compare(f"{UPSERT} 'y' WHERE EXISTS (SELECT FROM b_customers c WHERE c.id = excluded.customer)", may_refuse=False)
    p.compare(f"{UPSERT} (SELECT name FROM b_customers c WHERE c.id = excluded.customer LIMIT 1)", may_refuse=False)
    p.compare(f"{GROUPED} (c.id, o.customer)", may_refuse=False)
    p.compare(f"{GROUPED} GROUPING SETS ((c.id), (c.id, o.customer))", may_refuse=False)
    p.compare("WITH numbers AS MATERIALIZED (SELECT value FROM a_values JOIN b_kinds USING (kind) WHERE is_number) "
              "SELECT * FROM numbers WHERE value::int > 1", may_refuse=False)
    p.compare("ALTER SEQUENCE a_orders_id_seq MAXVALUE 999999")
    p.compare("ALTER TABLE a_orders ADD COLUMN payer serial REFERENCES b_customers")
    p.finish()
