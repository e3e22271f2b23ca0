#!/usr/bin/python3
"""A table has a rule that notifies, as in PostgreSQL's manual. Check passes and it is flipped. Every transaction that writes it and a table of the
first store then gets 0A000 at COMMIT. Breaks T2 and B2.

CONTROL=1 notifies in a trigger instead.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

RULE = "CREATE RULE tell AS ON INSERT TO orders DO ALSO NOTIFY news"
TRIGGER = """CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY news; RETURN NULL; END';
    CREATE TRIGGER tell AFTER INSERT ON orders EXECUTE FUNCTION tell()"""

with cluster("shared,s1", nodes=1, routers=1) as c:
    client = connect(c.routers()[0])
    client.execute("CREATE TABLE orders (n int); CREATE TABLE invoices (n int);" + (TRIGGER if CONTROL else RULE))
    c.split("g", "orders", "s1")
    got = []
    for _ in range(3):
        answer(client, "BEGIN; INSERT INTO orders VALUES (1); INSERT INTO invoices VALUES (1)")
        got.append(answer(client, "COMMIT"))
    verdict("COMMIT" in got and "ERROR 0A000" not in got, f"expected the commits to succeed, got {got}")
