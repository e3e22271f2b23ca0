#!/usr/bin/python3
"""A trigger on each side of a group's border declares a variable as the other side's column, by %TYPE. That works in a split database, also for direct clients.
`crossings` finds nothing and `release` succeeds, which cannot be undone. Every insert in a new backend then fails with 42601. Breaks K5, K7, T2 and B3.
Cause: Crossings in internal/move/check/crossings.go and cleave.parts_beside in internal/store/schema/93_release.sql know no use of a table's type in a function's text."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from opskit import own_file, release
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    router = c.routers()[0]
    with connect(router) as conn:
        conn.execute("CREATE TABLE customers (id serial PRIMARY KEY, email text); CREATE TABLE orders (id serial PRIMARY KEY, email text)")
        for own, other in (("orders", "customers"), ("customers", "orders")):
            conn.execute(f"""CREATE FUNCTION tidy_{own}() RETURNS trigger LANGUAGE plpgsql AS $$
                DECLARE address {own if CONTROL else other}.email%TYPE := lower(NEW.email); BEGIN NEW.email := address; RETURN NEW; END $$;
                CREATE TRIGGER tidy BEFORE INSERT ON {own} FOR EACH ROW EXECUTE FUNCTION tidy_{own}()""")
    c.split("orders", "orders", "s1")
    direct = c.primary("s1")["dsn"]

    def inserts():
        return [answer(connect(dsn), f"INSERT INTO {table} (email) VALUES ('A')") for dsn, table in ((direct, "orders"), (router, "customers"))]

    before = inserts()
    assert before == ["INSERT 0 1"] * 2
    with own_file(c, "s1") as theirs:
        refusal = release(c, theirs)
        after = inserts()
    verdict(after == before, f"the release {'was refused' if refusal else 'succeeded'}, and the inserts then gave {after}")
