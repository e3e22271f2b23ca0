#!/usr/bin/python3
"""An audit trigger that stores current_query() stores the client's text, though the router has rewritten or divided it.

CONTROL=1 moves nothing.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (7);
CREATE TABLE a_refunds (customer int, amount int, at timestamptz);
CREATE TABLE a_audit (id serial, client_query text);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO a_audit (client_query) VALUES (current_query()); RETURN NULL; END';
CREATE TRIGGER audit AFTER INSERT ON a_refunds EXECUTE FUNCTION audit();
CREATE PROCEDURE refund() LANGUAGE plpgsql AS 'BEGIN COMMIT; INSERT INTO a_refunds VALUES (7, 2); END'"""

with pair(SCHEMA, "" if CONTROL else "a_*", "") as p:
    for sql in ("INSERT INTO a_refunds SELECT id, 500 FROM customers WHERE id = 7", "BEGIN", "INSERT INTO customers VALUES (8)",
                "INSERT INTO a_refunds VALUES (8, 900, now()) /* ticket 4711 */", "COMMIT", "SELECT 'é'; INSERT INTO a_refunds VALUES (9, 1);",
                "SELECT current_query() FROM customers JOIN a_refunds ON customer = id", "CALL refund()", "SELECT client_query FROM a_audit ORDER BY id"):
        p.compare(sql, may_refuse=False)
    p.finish()
