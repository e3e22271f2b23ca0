#!/usr/bin/python3
"""`cleave crossings` finds nothing and `cleave release` succeeds, which cannot be undone. Every insert into the team's tables then fails, if their trigger
- is shared with the other side, and tells its tables apart by `TG_RELID = 'customers'::regclass`;
- borrows a type from a view of the other side's table;
- declares a composite type with a field of that table's row type; or
- calls a helper that borrows a column's type, and has the words "from customers" in a message.

Breaks docs/deploy.md ("Let a team take its store") and the brief's "nothing may go down". CONTROL=1 has the triggers name the team's own table."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from opskit import own_file, release
from rig import CONTROL, answer, cluster, connect, verdict

OTHER = "o_own" if CONTROL else "customers"
BODIES = {
    "regclass": f"BEGIN IF TG_RELID = '{OTHER}'::regclass THEN NEW.email := lower(NEW.email); END IF; RETURN NEW; END",
    "view": "DECLARE address addresses.email%TYPE := lower(NEW.email); BEGIN NEW.email := address; RETURN NEW; END",
    "composite": "DECLARE change noted; BEGIN change.before := NULL; RETURN NEW; END",
    "helper": "BEGIN NEW.email := tidy(NEW.email); RETURN NEW; END",
}
with cluster(nodes=1, routers=1) as c:
    with connect(c.routers()[0]) as conn:
        conn.execute(f"""CREATE TABLE customers (id serial PRIMARY KEY, email text); CREATE TABLE o_own (id serial PRIMARY KEY, email text);
            CREATE VIEW addresses AS SELECT email FROM {OTHER}; CREATE TYPE noted AS (note text, before {OTHER});
            CREATE FUNCTION tidy(given text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE address {'text' if CONTROL else 'customers.email%TYPE'} := lower(given);
                BEGIN IF address = '' THEN RAISE 'take the address from customers'; END IF; RETURN address; END $$""")
        for name, body in BODIES.items():
            conn.execute(f"""CREATE TABLE o_{name} (id serial PRIMARY KEY, email text); CREATE FUNCTION f_{name}() RETURNS trigger LANGUAGE plpgsql AS $$ {body} $$;
                CREATE TRIGGER tidy BEFORE INSERT ON o_{name} FOR EACH ROW EXECUTE FUNCTION f_{name}()""")
    c.split("orders", "o_*", "s1")
    direct = c.primary("s1")["dsn"]
    print(c("crossings", "orders", check=False).stdout)

    def inserts():
        return {name: answer(connect(direct), f"INSERT INTO o_{name} (email) VALUES ('A')") for name in BODIES}

    before = inserts()
    assert set(before.values()) == {"INSERT 0 1"}
    with own_file(c, "s1") as theirs:
        refusal = release(c, theirs)
        after = inserts()
    verdict(after == before, f"expected every insert to work after a release that {'was refused' if refusal else 'succeeded'}, got {after}")
