#!/usr/bin/python3
"""UPDATE ... RETURNING of one row, whose BEFORE trigger reads another store, succeeds if its Execute asks for one row, as asyncpg's fetchrow does.
One of more rows than that is refused, and changes nothing. CONTROL=1 asks for all rows."""
import pathlib
import sys

from pair import pair
from rig import CONTROL

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "clients"))
from wire import SYNC, Client, bind, execute, parse

SCHEMA = """CREATE TABLE a_lines (id int PRIMARY KEY, product int, price int); CREATE TABLE b_products (id int PRIMARY KEY, price int);
INSERT INTO a_lines VALUES (1, 1, 10); INSERT INTO b_products VALUES (1, 10), (2, 20);
CREATE FUNCTION reprice() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SELECT price INTO NEW.price FROM b_products WHERE id = NEW.product; RETURN NEW; END $$;
CREATE TRIGGER reprice BEFORE UPDATE ON a_lines FOR EACH ROW EXECUTE FUNCTION reprice()"""
UPDATE = parse("UPDATE a_lines SET product = 2 WHERE id = $1 RETURNING price") + bind([1]) + execute(rows=0 if CONTROL else 1) + SYNC
SEVERAL = parse("UPDATE a_lines SET product = 2 WHERE id > 1 RETURNING price") + bind([]) + execute(rows=1) + SYNC

with pair(SCHEMA, s2="") as p:
    ours, theirs = (Client(dsn, timeout=120) for dsn in p.dsns)
    p.judge("the update", theirs.ask(UPDATE), ours.ask(UPDATE))
    p.both("INSERT INTO a_lines VALUES (2, 1, 10), (3, 1, 10)")
    p.judge("an update of two rows is refused", True, "ERROR 0A000" in ours.ask(SEVERAL))
    p.compare("TABLE a_lines ORDER BY id")
    p.finish()
