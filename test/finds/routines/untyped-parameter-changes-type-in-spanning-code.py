#!/usr/bin/python3
"""A statement uses one parameter twice, and gives it no type, as node-postgres does. It has the type of its first use, also beside a BEFORE trigger
that spans stores, and among a spanning function's named arguments. CONTROL=1 gives the parameter its type."""
import pathlib
import sys

from pair import pair
from rig import CONTROL

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "clients"))
from wire import SYNC, Client, bind, execute, parse

SCHEMA = """CREATE TABLE a_offers (product int PRIMARY KEY, name text, price numeric); CREATE TABLE b_products (id int PRIMARY KEY, name text);
INSERT INTO a_offers VALUES (1, 'tea', 10); INSERT INTO b_products VALUES (1, 'tea');
CREATE FUNCTION label() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SELECT name INTO NEW.name FROM b_products WHERE id = NEW.product; RETURN NEW; END $$;
CREATE TRIGGER label BEFORE INSERT ON a_offers FOR EACH ROW EXECUTE FUNCTION label();
CREATE FUNCTION offer(price numeric, discount numeric) RETURNS numeric LANGUAGE plpgsql AS $$
BEGIN PERFORM FROM b_products; INSERT INTO a_offers VALUES (2, '', price - discount); RETURN price - discount; END $$"""
STATEMENTS = (
    "INSERT INTO a_offers (product, price) VALUES (1, $1) ON CONFLICT (product) DO UPDATE SET price = $1 / 2",
    "SELECT offer(discount => $1 / 2, price => $1)",
)
NUMERIC = 1700

with pair(SCHEMA, s2="") as p:
    ours, theirs = (Client(dsn, timeout=120) for dsn in p.dsns)
    for sql in STATEMENTS:
        messages = parse(sql, oids=[NUMERIC] if CONTROL else []) + bind([5]) + execute() + SYNC
        p.judge(sql, theirs.ask(messages), ours.ask(messages))
    beside_unused = parse(STATEMENTS[0].replace("$1", "$2"), oids=[NUMERIC, 0]) + bind([0, 7]) + execute() + SYNC
    p.judge("beside a parameter that is not used", theirs.ask(beside_unused), ours.ask(beside_unused))
    p.compare("SELECT product, price::text FROM a_offers ORDER BY 1")
    p.finish()
