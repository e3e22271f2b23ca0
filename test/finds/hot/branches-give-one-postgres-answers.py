#!/usr/bin/python3
"""What runs after a deferred update gets one PostgreSQL's answers, and leaves the row unlocked only if it can learn nothing of other orders."""
from typing import Any

from crowd import SELL, STOCK, heat
from rig import answer, cluster, connect, plain, verdict


def fired(table: str, columns: str, body: str = "NULL") -> str:
    """A table whose trigger can raise, so that its inserts really run."""
    return f"""CREATE TABLE {table} ({columns});
        CREATE FUNCTION {table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; ASSERT true; RETURN NEW; END $$;
        CREATE TRIGGER fired BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION {table}();"""


SCHEMA = STOCK + """CREATE TABLE orders (id int PRIMARY KEY, n int); CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 5);
    CREATE TABLE b_firsts (id int PRIMARY KEY);""" + "".join([
    fired("b_bills", "id serial PRIMARY KEY, o int UNIQUE REFERENCES orders, n int CHECK (n > 0)", "NEW.n := NEW.n * 2"),
    fired("b_carts", "id int PRIMARY KEY, n int"),
    fired("b_counted", "n bigint", "NEW.n := (SELECT count(*) FROM b_counted)"),
    fired("b_caught", "n int", "BEGIN INSERT INTO b_firsts VALUES (1); EXCEPTION WHEN unique_violation THEN NEW.n := 2; END"),
    fired("b_timed", "at timestamptz DEFAULT clock_timestamp()"),
    fired("b_lines", "product int REFERENCES stock"),
    "ALTER TABLE b_carts ENABLE ROW LEVEL SECURITY; CREATE TABLE notes (cart int REFERENCES b_carts); INSERT INTO b_carts VALUES (-1, 1);",
    "CREATE ROLE clerk; GRANT ALL ON stock, orders, notes TO clerk",
])
BILL = "INSERT INTO b_bills (o, n) VALUES (@, 3) RETURNING n"
# What follows the update, with @ for the order's id, and whether that takes the row.
CASES = {
    "a child of a deferred row": ([BILL], False),
    "a duplicate": ([BILL, BILL], False),
    "a missing parent": ([BILL.replace("@", "-@")], False),
    "a failed check": ([BILL.replace("3", "-3")], False),
    "its own stored row": (["INSERT INTO b_carts VALUES (@, 1)", "UPDATE b_carts SET n = n + 1 WHERE id = @", "SELECT n FROM b_carts WHERE id = @"], False),
    "a parent that a policy hides": (["SET LOCAL ROLE clerk", "INSERT INTO notes VALUES (-1)"], False),
    "a parent that is missing behind a policy": (["SET LOCAL ROLE clerk", "INSERT INTO notes VALUES (-2)"], False),
    "a steady table": (["SELECT cents, o.id FROM prices, orders o WHERE o.id = @", BILL], False),
    "an undone insert": (["SAVEPOINT s", "INSERT INTO orders VALUES (-@)", "ROLLBACK TO s", "RELEASE s", BILL], False),
    "a child of an undone insert": (["SAVEPOINT s", "INSERT INTO orders VALUES (-@)", "ROLLBACK TO s", "RELEASE s", BILL.replace("@", "-@")], False),
    "an undone change of an earlier row": (["SAVEPOINT s", "UPDATE orders SET n = 5 WHERE id = @", "ROLLBACK TO s", "SELECT n FROM orders WHERE id = @"], True),
    "another's row": (["UPDATE b_carts SET n = n + 1 WHERE id = 0"], True),
    "a trigger that reads": (["INSERT INTO b_counted DEFAULT VALUES RETURNING n"], True),
    "a trigger that catches": (["INSERT INTO b_caught DEFAULT VALUES RETURNING n"], True),
    "a default that reads the clock": (["INSERT INTO b_timed DEFAULT VALUES"], True),
    "a child of the hot row": (["INSERT INTO b_lines VALUES (1)"], True),
    "a caught error": ([BILL, "SAVEPOINT s", BILL, "ROLLBACK TO s"], True),
}

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router, one = connect(c.routers()[0]), connect(reference)
    for conn in (router, one):
        conn.execute(SCHEMA)
    c.split("g", "b_*", "s1")
    direct, wrong, order = connect(c.primary("shared")["dsn"]), [], 0
    for name, (statements, takes) in CASES.items():
        for learnt in (False, True):
            order += 1
            heat(c.routers()[0])
            script = [sql.replace("@", str(order)) for sql in ("BEGIN", SELL, "INSERT INTO orders VALUES (@)", *statements)]
            script.sort(key=lambda sql: not sql.startswith(("BEGIN", "SET")))
            got: list[Any] = [answer(router, sql) for sql in script]
            took = answer(direct, "SELECT count(*) FROM pg_locks WHERE relation = 'stock'::regclass AND mode = 'RowExclusiveLock'") != [(0,)]
            got.append(answer(router, "COMMIT"))
            expected = [answer(one, sql) for sql in [*script, "COMMIT"]]
            if got != expected or learnt and took != takes:
                wrong.append(f"{name}: took the row: {took}, got {got}, expected {expected}")
    for sql in ("TABLE orders", "SELECT o, n FROM b_bills", "TABLE b_carts", "SELECT qty FROM stock WHERE id = 1"):
        if answer(router, sql + " ORDER BY 1") != answer(one, sql + " ORDER BY 1"):
            wrong.append(sql)
    verdict(not wrong, "\n".join(wrong))
