#!/usr/bin/python3
"""An update that is not deferred is rehearsed only if its row can run out. It can also where no condition says so, but a check does."""
from crowd import Client, compare, run

STOCK = """CREATE DOMAIN amount AS int CHECK (VALUE >= 0);
    CREATE TABLE stock (id int PRIMARY KEY, qty int CHECK (qty >= 0), typed amount, whole int, free int GENERATED ALWAYS AS (whole - 5) STORED CHECK (free >= 0));
    INSERT INTO stock VALUES (0, 1000000, 0, 5), (1, 1000, 1000, 1005)"""


def case(column: str):
    def play(dsn: str) -> tuple:
        run(dsn, ["UPDATE stock SET qty = 1000, typed = 1000, whole = 1005 WHERE id = 1"])
        shopper, other = Client(dsn), Client(dsn)
        for sql in ("BEGIN", f"UPDATE stock SET {column} = {column} - 1 WHERE id = 1"):
            shopper(sql).result()
        other("BEGIN").result()
        rest = other(f"UPDATE stock SET {column} = {column} - 1000 WHERE id = 1 RETURNING {column}", 1)
        end = other("COMMIT")
        return shopper("COMMIT").result(), rest.result(), end.result()
    return play


compare(STOCK, {"a table's check": case("qty"), "a domain's": case("typed"), "a generated column's": case("whole")}, defers=True)
