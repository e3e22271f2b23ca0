#!/usr/bin/python3
"""A report runs format('SELECT extract(month FROM at) FROM %I', t) over a list of tables. That counted as a read of xmin: it gets 0A000 if a
writer of the table has asked for its id (and, by the code, if the table was ever batched). Breaks E10's "unmodified"
and sql.md, by which only a computed name of a column counts.

Cause: analyze.beforeOperand takes every FROM after trim, substring, extract or overlay for that call's own, even once its parenthesis has closed.
CONTROL=1 uses date_part.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

MONTH = "date_part(''month'', at)" if CONTROL else "extract(month FROM at)"

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute(f"""CREATE TABLE sales (k int PRIMARY KEY, at date); CREATE TABLE source (name text PRIMARY KEY); INSERT INTO source VALUES ('sales');
        CREATE FUNCTION months() RETURNS SETOF int LANGUAGE plpgsql AS $$
        DECLARE t text;
        BEGIN
            FOR t IN SELECT name FROM source LOOP
                RETURN QUERY EXECUTE format('SELECT {MONTH}::int FROM %I', t);
            END LOOP;
        END $$""")
    c.split("g", "sales,source", "s1")
    db.execute("INSERT INTO sales VALUES (1, '2020-03-01') RETURNING txid_current()")
    got = answer(db, "SELECT months()")
    verdict(got == [(3,)], f"expected [(3,)], got {got}")
