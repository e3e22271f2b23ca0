#!/usr/bin/python3
"""currval and lastval give the session's latest value or an error, never an older value (S15, T1).

The control draws in plain sight.
"""
from crowd import run
from rig import CONTROL, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE lines (order_id int REFERENCES orders);
CREATE FUNCTION new_row(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN %s; END $$""" % (
    "INSERT INTO orders DEFAULT VALUES" if CONTROL else "EXECUTE format('INSERT INTO %I DEFAULT VALUES', name)")
NAME = "'orders_id_seq'" if CONTROL else "pg_get_serial_sequence(lower('Orders'), 'id')"
FIRST = "INSERT INTO orders DEFAULT VALUES"
CASES = {
    "dynamic SQL": [FIRST, "SELECT lastval() FROM new_row('orders')"],
    "stored": [FIRST, "INSERT INTO lines SELECT currval('orders_id_seq') FROM new_row('orders') RETURNING order_id"],
    "a computed name": [FIRST, f"SELECT nextval({NAME}), currval('orders_id_seq')"],
    "a temporary table": [f"CREATE {'' if CONTROL else 'TEMP'} TABLE t (id serial)", "INSERT INTO t DEFAULT VALUES", "INSERT INTO t DEFAULT VALUES RETURNING id, lastval()"],
    "a cursor": [] if CONTROL else ["BEGIN", FIRST, "DECLARE c CURSOR FOR SELECT currval('orders_id_seq')", FIRST, "FETCH c", "COMMIT"],
}

with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    dsns, wrong = (reference, c.routers()[0]), []
    for dsn in dsns:
        connect(dsn).execute(SCHEMA)
    for name, statements in CASES.items():
        expected, got = (run(dsn, statements) for dsn in dsns)
        print(f"{name}\n  expected {expected}\n  got      {got}")
        if got != expected and "ERROR 0A000" not in got:
            wrong.append(name)
        for dsn in dsns:
            connect(dsn).execute("SELECT setval('orders_id_seq', (SELECT last_value / 100 * 100 + 100 FROM orders_id_seq))")
    verdict(not wrong, f"older values in: {wrong}")
