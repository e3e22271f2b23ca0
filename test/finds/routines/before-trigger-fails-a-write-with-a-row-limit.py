#!/usr/bin/python3
# Expected to fail.
"""UPDATE ... RETURNING of one row, whose BEFORE trigger reads another store, gets 40001 on every try if its Execute asks for one row. That is how asyncpg's
fetchrow and fetchval send it. No other client is there, and there is no fault. Breaks W2, and the advice to run a 40001 again.
Cause: fireAround in internal/router/front/routine_triggers.go compares the tag's count with the rows that it expects, and a suspended portal has no tag.
CONTROL=1 asks for all rows."""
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

with pair(SCHEMA, s2="") as p:
    ours, theirs = (Client(dsn, timeout=120) for dsn in p.dsns)
    for _ in range(3):
        if "ERROR 40001" not in (got := ours.ask(UPDATE)):
            break
    p.judge("the update, tried three times", theirs.ask(UPDATE), got)
    p.finish()
