#!/usr/bin/python3
"""A trigger declares orders.customer%TYPE, a column of its own table. The release is refused because the other side has a table customer. So it is for a namesake
in another schema, and for a comment. Caused by 2e10ce80. Cause: cleave.borrower_of in internal/store/schema/93_release.sql takes any qualifier for the schema of the table."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from opskit import own_file, release
from rig import CONTROL, answer, cluster, connect, verdict

DECLARED = f"buyer orders.{'id' if CONTROL else 'customer'}%TYPE"
with cluster(nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute(f"""CREATE TABLE customer (id int PRIMARY KEY); CREATE TABLE orders (id serial PRIMARY KEY, customer int);
        CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE {DECLARED}; BEGIN RETURN NEW; END $$;
        CREATE TRIGGER tidy BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION tidy()""")
    c.split("orders", "orders", "s1")
    direct = c.primary("s1")["dsn"]
    assert answer(connect(direct), "INSERT INTO orders DEFAULT VALUES") == "INSERT 0 1"
    with own_file(c, "s1") as theirs:
        refusal = release(c, theirs)
        after = answer(connect(direct), "INSERT INTO orders DEFAULT VALUES")
    verdict(not refusal and after == "INSERT 0 1", f"the release {'was refused' if refusal else 'succeeded'}, and an insert then gave {after}")
