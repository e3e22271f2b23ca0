#!/usr/bin/python3
"""In a sale, an order that gives its own row its final number gets 40001 at every COMMIT, alone and with no fault.

It takes a touch trigger on orders, and a deferred child in another store. With NO ACTION the UPDATE is also answered UPDATE 1, where PostgreSQL
gives 23503. Breaks C3 and P7, and no retry helps while the table is hot.

Cause: with a BEFORE trigger a plan lists every column as changed, and keys.NamesParents then says false. So learnsNothing (deferral/branch.go) runs the
update as a branch, ahead of the deferred child, which the cascade misses. CONTROL=1 leaves the table cold.
"""
from crowd import CONTROL, SELL, STOCK, cluster, connect, heat, run, verdict


def orders(child: str, ids: range) -> list[str]:
    return [sql for n in ids for sql in ("BEGIN", SELL, f"INSERT INTO orders VALUES ({n}, 'draft {n}')", f"INSERT INTO {child} VALUES ('draft {n}')",
                                         f"UPDATE orders SET number = 'N{n}' WHERE id = {n}", "COMMIT")]


with cluster("shared,s1", nodes=1) as c:
    router = c.routers()[0]
    connect(router).execute(STOCK + """CREATE TABLE orders (id int PRIMARY KEY, number text UNIQUE, updated timestamptz);
        CREATE TABLE reservations (number text REFERENCES orders (number) ON UPDATE CASCADE); CREATE TABLE holds (number text REFERENCES orders (number));
        CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated := now(); RETURN NEW; END $$;
        CREATE TRIGGER touch BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION touch()""")
    c.split("g", "orders", "s1")
    if not CONTROL:
        heat(router)
    commits, refused = run(router, orders("reservations", range(20)))[5::6], run(router, orders("holds", range(20, 21)))[4]
    verdict(set(commits) == {"COMMIT"} and refused == "ERROR 23503", f"{commits.count('COMMIT')} of 20 orders committed; the update that must get 23503 got {refused}")
