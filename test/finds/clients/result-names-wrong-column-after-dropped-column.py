#!/usr/bin/python3
"""The results of a moved table name their columns by the catalog's numbers, although it has once had one dropped.

The script does what JDBC's updateRow() does. CONTROL=1 drops no column.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE customers (id int PRIMARY KEY, fax text, email text, phone text);
        INSERT INTO customers VALUES (1, NULL, 'ann@example.com', '555-0100')""")
    if not CONTROL:
        conn.execute("ALTER TABLE customers DROP COLUMN fax")
    c.split("g", "customers", "s1")
    result = conn.execute("SELECT id, email, phone FROM customers WHERE id = 1").pgresult
    (column,), = conn.execute("SELECT attname FROM pg_attribute WHERE attrelid = %s AND attnum = %s", [result.ftable(2), result.ftablecol(2)])
    conn.execute(f"UPDATE customers SET \"{column}\" = '555-0199' WHERE id = 1")
    got, expected = answer(conn, "SELECT email, phone FROM customers"), [("ann@example.com", "555-0199")]
    verdict(got == expected, f"the result says that phone is column {column}; expected {expected}, got {got}")
