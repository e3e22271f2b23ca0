#!/usr/bin/python3
"""COPY (a join) TO STDOUT WITH DELIMITER ',' CSV HEADER, and other everyday spellings, get 0A000 "cannot print it" after a flip.
The routers have seen them, and check lets the flip pass.

Promise: Q2 (COPY TO may read other stores; docs/sql.md lists no such refusal), and T2. Cause: analyze.Print puts COPY's options through the
deparser, which respells them, so the tree read back differs. join.Refusal never prints. CONTROL=1 uses (FORMAT csv, HEADER true).
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

OPTIONS = ["(FORMAT csv, HEADER true)"] if CONTROL else ["DELIMITER ',' CSV HEADER", "CSV HEADER NULL AS 'NULL'", "CSV HEADER FORCE QUOTE *"]


def export(conn, options):
    try:
        with conn.cursor().copy(f"COPY (SELECT o.id, name FROM customers c JOIN orders o ON o.customer = c.id) TO STDOUT WITH {options}") as copy:
            return b"".join(copy)
    except psycopg.Error as error:
        return error.sqlstate


with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE customers (id int PRIMARY KEY, name text); CREATE TABLE orders (id int PRIMARY KEY, customer int);
        INSERT INTO customers VALUES (1, 'Ann'); INSERT INTO orders VALUES (70, 1)""")
    before = [export(conn, options) for options in OPTIONS]
    c.split("g", "orders", "s1")
    after = [export(conn, options) for options in OPTIONS]
    verdict(after == before, f"before the flip {before}, after it {after}")
