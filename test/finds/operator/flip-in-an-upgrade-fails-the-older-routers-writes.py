#!/usr/bin/python3
"""A table's BEFORE trigger reads a price from another table. Routers of format 11 cannot run that across stores, and today's can. In mid-upgrade,
`check`, `move` and `flip` pass, and the older routers then refuse every insert with 0A000 until they are restarted. So it goes with all
else that only today's routers can run. CONTROL=1 restarts every router first.

Breaks K2, T2 and deploy.md's "Old routers serve meanwhile". Cause: move/check judges by this version's routine.Survey, and never asks store.State.Upgrading.
"""
from upgrade_kit import OLD, names, restart_as_new, until, use

from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """
CREATE TABLE products (id int PRIMARY KEY, price int); INSERT INTO products VALUES (1, 5);
CREATE TABLE lines (id serial PRIMARY KEY, product int, price int);
CREATE FUNCTION price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SELECT p.price INTO NEW.price FROM products p WHERE id = NEW.product; RETURN NEW; END $$;
CREATE TRIGGER price BEFORE INSERT ON lines FOR EACH ROW EXECUTE FUNCTION price()"""
INSERT = "INSERT INTO lines (product) VALUES (1) RETURNING price"

use(OLD)
with cluster("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute(SCHEMA)
    c("group", "create", "g", "--owner", "g", "--tables", "lines")
    restart_as_new(c, *names(c, "movers"), "coordinator-2", "router-2", *(["router-1"] if CONTROL else []))
    conn = connect(dsn)
    conn.execute(INSERT)
    if c("move", "g", "--to", "s1", check=False).returncode or c("flip", "g", check=False).returncode:
        verdict(answer(conn, INSERT) == [(5,)], "the flip is refused, and inserts must go on")
    served = until(lambda: answer(conn, INSERT) == [(5,)], 8)
    verdict(served, f"expected inserts to go on after a flip that nothing refused, and they {'do' if served else 'fail'}")
