#!/usr/bin/python3
# Expected to fail.
"""`check` keeps a trigger whose query would be refused between stores, here for a STABLE function that reads another store's table. It blocks the flip
if a client has sent the same query. After the flip each INSERT into the table gets 0A000. CONTROL=1 moves nothing.

Breaks T2, W4 and B3. Cause: the Survey's Refusal (internal/move/check/routines.go) is refusalBy alone. judgeStatement (traffic.go) also has
lateRefusal and judgeFetch for a client's statement, and returns ahead of both for spanning code, so recorded traffic does not help.
"""
from foreseen import blocked_or_served

SCHEMA = """
CREATE TABLE a_lines (order_id int, sku int, quantity int); CREATE TABLE prices (sku int PRIMARY KEY, price int); CREATE TABLE totals (order_id int, total int);
INSERT INTO prices VALUES (1, 7);
CREATE FUNCTION price_of(item int) RETURNS int STABLE LANGUAGE sql AS 'SELECT price FROM prices WHERE sku = item';
CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    amount int;
BEGIN
    SELECT sum(quantity * price_of(sku)) INTO amount FROM a_lines WHERE order_id = NEW.order_id;
    INSERT INTO totals VALUES (NEW.order_id, amount);
    RETURN NULL;
END $$;
CREATE TRIGGER add_up AFTER INSERT ON a_lines FOR EACH ROW EXECUTE FUNCTION add_up();
INSERT INTO a_lines VALUES (1, 1, 1)
"""

blocked_or_served(SCHEMA, ["INSERT INTO a_lines VALUES (2, 1, 3)"])
