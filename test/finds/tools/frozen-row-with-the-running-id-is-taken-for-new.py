#!/usr/bin/python3
"""After the ids have wrapped, a reload with triggers off keeps the children, although its transaction has the id that once made their key.

CONTROL=1 reloads a table whose key another id made. 40001 would be right too.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from aging import age
from ops import adopted, server
from rig import CONTROL, PORT, answer, connect, verdict

START, KEYS = 1 << 20, 100
BURN = "DO $$ BEGIN SET LOCAL synchronous_commit = off; WHILE txid_current() % 4294967296 < {} LOOP COMMIT; END LOOP; END $$"

with server(PORT + 190) as first, server(PORT + 191) as target, adopted() as c:
    age(first, (START,))
    with connect(first) as conn:
        conn.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoices (of_order int REFERENCES orders)")
        conn.execute(BURN.format(START + 20000))
        for n in range(KEYS):
            conn.execute(f"""CREATE TABLE products{n} (id int PRIMARY KEY); INSERT INTO products{n} VALUES (1);
                CREATE TABLE reviews{n} (product int REFERENCES products{n} ON DELETE CASCADE); INSERT INTO reviews{n} VALUES (1)""")
        made = dict(conn.execute("SELECT xmin::text::bigint, substr(conrelid::regclass::text, 8)::int FROM pg_constraint WHERE conname ~ '^reviews'").fetchall())
    age(first, (1900 << 20, 3800 << 20))
    age(first, (START,), ("-e", "1"))
    c.init(first, external={"s2": target})
    c.run()
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    for command in (("move", "orders", "--to", "s2"), ("flip", "orders"), ("finish", "orders", "--yes")):
        c(*command)
    with connect(c.router()) as conn, connect(first) as direct:
        conn.execute("SELECT txid_current()")
        direct.execute(BURN.format(min(made)))
        own = 0
        while own not in made and own < max(made):
            conn.execute("COMMIT; BEGIN")
            own = conn.execute("SELECT txid_current() % 4294967296").fetchone()[0]
        n = (made[own] + CONTROL) % KEYS
        got = [answer(conn, sql) for sql in (f"ALTER TABLE products{n} DISABLE TRIGGER ALL", f"ALTER TABLE reviews{n} DISABLE TRIGGER ALL",
                                             f"DELETE FROM products{n}", f"TABLE reviews{n}")]
        verdict(got[-1] == [(1,)] or "ERROR 40001" in got, f"expected the review to stay, got {got}")
