#!/usr/bin/python3
"""A write that reaches a table through a temporary view, or through a trigger on a temporary table, commits only after its foreign
keys between stores are checked. The control sends BEGIN first.
"""
from pair import Pair, pair
from rig import CONTROL, answer

SCHEMA = """
CREATE TABLE a_customers (id int PRIMARY KEY);
CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES a_customers);
CREATE TABLE a_invoices (id int PRIMARY KEY, "order" int REFERENCES orders);
INSERT INTO a_customers VALUES (1); INSERT INTO orders VALUES (1, 1); INSERT INTO a_invoices VALUES (1, 1);
CREATE FUNCTION import_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO orders VALUES (NEW.id, NEW.customer); RETURN NEW; END $$;
"""


def write(p: Pair, sql: str) -> None:
    if CONTROL:
        p.both("BEGIN")
    p.compare(sql)
    if CONTROL:
        for conn in (p.ours, p.theirs):
            answer(conn, "COMMIT")


with pair(SCHEMA, s2="") as p:
    p.both("CREATE TEMP VIEW my_orders AS SELECT * FROM orders")
    p.both("CREATE TEMP TABLE staged (id int, customer int)")
    p.both("CREATE TRIGGER import BEFORE INSERT ON staged FOR EACH ROW EXECUTE FUNCTION import_order()")
    write(p, "INSERT INTO my_orders VALUES (2, 77)")
    write(p, "INSERT INTO staged VALUES (3, 78)")
    write(p, "DELETE FROM my_orders WHERE id = 1")
    p.compare("SELECT * FROM orders ORDER BY id")
    p.compare('SELECT * FROM a_invoices i WHERE NOT EXISTS (SELECT FROM orders o WHERE o.id = i."order")')
    p.finish()
