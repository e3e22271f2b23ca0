#!/usr/bin/python3
"""A deferred foreign key between stores finds a parent that its transaction inserts after the child, beside a hot row too."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "sql"))
from crowd import SELL, STOCK, heat
from pair import pair
from rig import CONTROL

with pair(STOCK + """CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE payments (order_id int PRIMARY KEY REFERENCES orders);
        CREATE TABLE a_fees (payment_id int PRIMARY KEY REFERENCES payments DEFERRABLE INITIALLY DEFERRED)""", s2="") as p:
    if not CONTROL:
        heat(p.dsns[0])
    for sql in ["BEGIN", SELL, "INSERT INTO orders VALUES (1)", "SELECT qty FROM stock WHERE id = 1", "INSERT INTO a_fees VALUES (1)",
                "INSERT INTO payments VALUES (1)", "COMMIT", "SELECT * FROM a_fees"]:
        p.compare(sql, may_refuse=False)
    p.finish()
