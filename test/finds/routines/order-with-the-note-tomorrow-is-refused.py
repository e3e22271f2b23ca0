#!/usr/bin/python3
# Expected to fail.
"""A trigger that spans stores has a variable of type date. An INSERT then gets 0A000 if any text column of its row is 'today', 'tomorrow' or 'now',
even one that the trigger never reads. That begins with the move, and `check` passes it. CONTROL=1 moves nothing.

Breaks T2, W2 and B3. Cause: run.repeat in internal/cross/routine/run.go searches all of NEW, and of every result, for those words, if
mayAssignText (internal/sql/analyze/timetext.go) finds a time variable and, anywhere else, an expression that may be a text.
"""
from foreseen import blocked_or_served

SCHEMA = """
CREATE TABLE a_orders (id int PRIMARY KEY, customer int, delivery text, placed date); CREATE TABLE customers (id int); CREATE TABLE invoices (id int, due date);
INSERT INTO customers VALUES (1);
CREATE FUNCTION invoice() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    pay_by date;
BEGIN
    pay_by := NEW.placed + 30;
    IF EXISTS (SELECT FROM customers WHERE id = NEW.customer) THEN
        INSERT INTO invoices VALUES (NEW.id, pay_by);
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER invoice AFTER INSERT ON a_orders FOR EACH ROW EXECUTE FUNCTION invoice()
"""

blocked_or_served(SCHEMA, [f"INSERT INTO a_orders VALUES ({i}, 1, '{when}', '2030-01-01')" for i, when in enumerate(["standard", "tomorrow"])], flips=False)
