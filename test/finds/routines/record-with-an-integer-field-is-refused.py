#!/usr/bin/python3
"""Code that spans stores loops over one record, uses its integer field in a subquery that fills another, and assigns to a field of that.
It is served. CONTROL=1 assigns to no field."""
from pair import pair
from rig import CONTROL

FUNCTION = f"""CREATE FUNCTION tally() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE line record; r record; total bigint := 0; BEGIN
    FOR line IN SELECT product FROM a_lines LOOP
        SELECT (SELECT count(*) FROM b_stock WHERE product = line.product) AS n INTO r;
        {"" if CONTROL else "r.n := r.n + 1;"}
        total := total + r.n;
    END LOOP;
    UPDATE a_lines SET counted = true;
    RETURN total;
END $$"""

with pair("CREATE TABLE a_lines (product int, counted bool); CREATE TABLE b_stock (product int)", s2="") as p:
    for sql in "INSERT INTO a_lines VALUES (1)", "INSERT INTO b_stock VALUES (1)", FUNCTION:
        p.both(sql)
    p.compare("SELECT tally()", may_refuse=False)
    p.finish()
