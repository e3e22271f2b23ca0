#!/usr/bin/python3
"""A trigger declares a variable as a row of a table on the other side, below a comment. The release succeeds, for good, and every insert then fails. CAST(x AS table) is missed too.
Breaks K5, T2 and B3. Same kind as release-breaks-triggers-that-borrow-a-type. Cause: the pattern of cleave.borrower_of in internal/store/schema/93_release.sql knows no comments."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from opskit import own_file, release
from rig import CONTROL, cluster, connect, verdict

DECLARED = f"\n    -- who bought it\n    buyer {'orders' if CONTROL else 'customer'}"
with cluster(nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute(f"""CREATE TABLE customer (id int PRIMARY KEY); CREATE TABLE orders (id serial PRIMARY KEY, customer int);
        CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE {DECLARED}; BEGIN RETURN NEW; END $$;
        CREATE TRIGGER tidy BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION tidy()""")
    c.split("orders", "orders", "s1")
    with own_file(c, "s1") as theirs:
        refusal = release(c, theirs) or ""
    verdict(("tidy()" in refusal) != CONTROL, f"the refusal was {refusal!r}")
