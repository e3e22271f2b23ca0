#!/usr/bin/python3
"""A checkout finds the order that it has just inserted, also by a foreign key on or to a partition, and by a domain's check."""
from crowd import SELL, STOCK, compare

SCHEMA = STOCK + """
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE lines (month int, purchase int) PARTITION BY LIST (month);
CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1);
ALTER TABLE lines_1 ADD FOREIGN KEY (purchase) REFERENCES orders;

CREATE TABLE sales (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE sales_1 PARTITION OF sales FOR VALUES FROM (0) TO (100);
CREATE TABLE receipts (sale int REFERENCES sales_1);

CREATE FUNCTION is_order(int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM public.orders WHERE id = $1)';
CREATE DOMAIN order_id AS int CHECK (is_order(VALUE));
CREATE TABLE notes (purchase order_id)"""

compare(SCHEMA, {
    "a key on a partition": ["BEGIN", SELL, "INSERT INTO orders VALUES (1)", "INSERT INTO lines VALUES (1, 1)", "COMMIT"],
    "a key to a partition": ["BEGIN", SELL, "INSERT INTO sales VALUES (1)", "INSERT INTO receipts VALUES (1)", "COMMIT"],
    "a domain's check": ["BEGIN", SELL, "INSERT INTO orders VALUES (2)", "INSERT INTO notes VALUES (2)", "COMMIT"],
})
