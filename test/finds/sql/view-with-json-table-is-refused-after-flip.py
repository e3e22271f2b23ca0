#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A view with JSON_TABLE works once it spans stores."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE cart (id int PRIMARY KEY, items jsonb); INSERT INTO cart VALUES (1, '[{"sku": 7, "notes": ["gift"]}]');
        CREATE TABLE product (sku int PRIMARY KEY, name text); INSERT INTO product VALUES (7, 'lamp'), (8, 'desk');
        CREATE VIEW cart_lines AS SELECT cart.id, product.name, note, JSON_VALUE(items, '$[0].sku' RETURNING int) FROM cart,
            JSON_TABLE(items, '$[*]' COLUMNS (sku int, NESTED '$.notes[*]' COLUMNS (note text PATH '$'))) AS item JOIN product USING (sku)""")
    c.split("g", "product", "s1")
    got = answer(conn, "SELECT * FROM cart_lines")
    verdict(got == [(1, "lamp", "gift", 7)], f"got {got}")
