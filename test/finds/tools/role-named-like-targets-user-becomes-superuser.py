#!/usr/bin/python3
"""An ordinary role does not become a superuser in an external target whose URL names a user of the same name.

CONTROL=1 names the target's user cleave.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, server
from rig import CONTROL, PORT, answer, connect, verdict

with server(PORT + 190) as first, server(PORT + 191, user="cleave" if CONTROL else "shop") as target, adopted() as c:
    with connect(first) as conn:
        conn.execute("""CREATE ROLE shop LOGIN PASSWORD 'pw'; CREATE ROLE web LOGIN PASSWORD 'pw'; CREATE ROLE dev LOGIN PASSWORD 'pw' IN ROLE shop;
            GRANT CREATE ON SCHEMA public TO shop; SET ROLE shop;
            CREATE TABLE orders (id int PRIMARY KEY, tenant text); INSERT INTO orders VALUES (1, 'a'), (2, 'b');
            ALTER TABLE orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
            CREATE POLICY own ON orders USING (tenant = current_setting('app.tenant'));
            CREATE VIEW my_orders AS SELECT id FROM orders; GRANT SELECT ON my_orders TO web""")
    c.init(first, external={"s2": target})
    c.run()

    def ask() -> list:
        answers = []
        for user, statements in (("web", ["SELECT id FROM my_orders ORDER BY 1"]), ("shop", ["SELECT id FROM orders ORDER BY 1"]),
                                 ("dev", ["SET ROLE shop", "SELECT id, length(pg_read_file('PG_VERSION')) FROM orders WHERE id = 1"])):
            with connect(c.router(user)) as conn:
                answers.append([answer(conn, s) for s in ["SET app.tenant = 'a'", *statements]][-1])
        return answers

    before = ask()
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    moved = c("move", "orders", "--to", "s2", check=False)
    if moved.returncode:
        verdict(not CONTROL and "ordinary role of that name" in moved.stdout + moved.stderr, "the move was refused: " + moved.stderr)
    c("flip", "orders")
    after = ask()
    verdict(before == after, f"web's view, shop's table, and dev's pg_read_file: {before} before the flip, and {after} after")
