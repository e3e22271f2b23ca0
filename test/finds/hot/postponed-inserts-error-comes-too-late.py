#!/usr/bin/python3
"""In a sale, an insert of code that uses several stores waits behind later updates. If both it and what followed would fail, the client got
the later error: a repeated order was told that its goods had sold out."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "sql"))
from crowd import STOCK, deferred, heat, run
from pair import pair

SCHEMA = STOCK + """
ALTER TABLE stock ADD CHECK (qty >= 0); INSERT INTO stock VALUES (2, 1000), (3, 0);
CREATE TABLE holds (id bigserial PRIMARY KEY, request int UNIQUE); INSERT INTO holds (request) VALUES (0);
CREATE TABLE news (id bigserial PRIMARY KEY, hold bigint);
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO news (hold) VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER tell AFTER INSERT ON holds FOR EACH ROW EXECUTE FUNCTION tell();
"""
ENDINGS = {
    "checked": "UPDATE stock SET qty = qty - 1 WHERE id = other;",
    "guarded": "UPDATE stock SET qty = qty - 1 WHERE id = other AND qty > 0; IF NOT FOUND THEN RAISE 'sold out'; END IF;",
    "divided": "UPDATE stock SET qty = qty - 1 / (3 - other) WHERE id = other;",
    "raised": "IF other = 3 THEN RAISE 'not for sale'; END IF;",
}
for name, ending in ENDINGS.items():
    SCHEMA += f"""CREATE FUNCTION {name}(given int, other int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        UPDATE stock SET qty = qty - 1 WHERE id = 1; INSERT INTO holds (request) VALUES (given); {ending} RETURN given; END $$;"""

with pair(SCHEMA, s1="stock,holds", s2="") as p:
    for i, name in enumerate(ENDINGS):
        orders = [f"SELECT {name}({request}, {other})" for request, other in ((10 * i + 1, 2), (10 * i + 2, 2), (0, 3), (10 * i + 3, 3), (0, 2), (10 * i + 3, 2))]
        heat(p.dsns[0])
        p.judge(name, run(p.dsns[1], orders), run(p.dsns[0], orders))
    assert deferred(p.cluster), "nothing was deferred"
    p.compare("SELECT * FROM stock WHERE id > 0 ORDER BY id", may_refuse=False)
    p.compare("SELECT request FROM news JOIN holds ON holds.id = hold ORDER BY news.id", may_refuse=False)
    p.finish()
