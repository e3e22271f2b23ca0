#!/usr/bin/python3
"""An UPDATE outside a transaction block that moves a row to another partition commits only after its foreign keys between stores are
checked, also those that are declared on a partition or refer to one. The control sends BEGIN first.
"""
from pair import Pair, pair
from rig import CONTROL, answer

SCHEMA = """
CREATE TABLE b_customers (id int PRIMARY KEY);
CREATE TABLE a_orders (id int, state text, customer int) PARTITION BY LIST (state);
CREATE TABLE a_orders_draft PARTITION OF a_orders FOR VALUES IN ('draft');
CREATE TABLE a_orders_placed PARTITION OF a_orders FOR VALUES IN ('placed');
ALTER TABLE a_orders_placed ADD FOREIGN KEY (customer) REFERENCES b_customers;
INSERT INTO a_orders VALUES (1, 'draft', 99);

CREATE TABLE b_products (id int, state text) PARTITION BY LIST (state);
CREATE TABLE b_products_sold PARTITION OF b_products FOR VALUES IN ('sold');
CREATE TABLE b_products_retired PARTITION OF b_products FOR VALUES IN ('retired');
ALTER TABLE b_products_sold ADD PRIMARY KEY (id);
CREATE TABLE a_lines (id int PRIMARY KEY, product int REFERENCES b_products_sold);
CREATE TABLE a_wishes (id int PRIMARY KEY, product int REFERENCES b_products_sold ON DELETE CASCADE);
INSERT INTO b_products VALUES (1, 'sold'), (2, 'sold');
INSERT INTO a_lines VALUES (1, 1);
INSERT INTO a_wishes VALUES (1, 2);
"""


def write(p: Pair, sql: str) -> None:
    if CONTROL:
        p.both("BEGIN")
    p.compare(sql)
    if CONTROL:
        for conn in (p.ours, p.theirs):
            answer(conn, "COMMIT")


with pair(SCHEMA) as p:
    write(p, "UPDATE a_orders SET state = 'placed' WHERE id = 1")
    p.compare("SELECT * FROM a_orders_placed")
    write(p, "UPDATE b_products SET state = 'retired' WHERE id = 1")
    write(p, "UPDATE b_products SET state = 'retired' WHERE id = 2")
    p.compare("SELECT * FROM a_lines l WHERE NOT EXISTS (SELECT FROM b_products_sold s WHERE s.id = l.product)")
    p.compare("SELECT * FROM a_wishes")
    p.finish()
