#!/usr/bin/python3
"""Code that spans stores selects a numeric(8,2) variable into a record through a UNION, or a function in FROM, and assigns to that field.
The field keeps the scale. CONTROL=1 casts the variable to its own type in the query."""
from pair import pair
from rig import CONTROL

TOTAL = "total::numeric(8,2)" if CONTROL else "total"
QUERIES = (
    f"SELECT {TOTAL} AS due FROM b_plans WHERE parts > 1 UNION ALL SELECT {TOTAL} FROM b_plans WHERE parts <= 1",
    f"SELECT due FROM b_plans, coalesce({TOTAL}, {TOTAL}) due",
)
SCHEMA = "CREATE TABLE a_ledger (n int, amount numeric); CREATE TABLE b_plans (parts int); INSERT INTO b_plans VALUES (3);" + "".join(f"""
CREATE FUNCTION bill{n}() RETURNS void LANGUAGE plpgsql AS $$ DECLARE total numeric(8,2) := 10; r record; BEGIN
    FOR r IN {sql} LOOP
        r.due := r.due / 3;
        INSERT INTO a_ledger VALUES ({n}, r.due);
    END LOOP;
END $$;""" for n, sql in enumerate(QUERIES))

with pair(SCHEMA, s2="") as p:
    for n in range(len(QUERIES)):
        p.compare(f"SELECT bill{n}()", may_refuse=False)
    p.compare("SELECT n, amount::text FROM a_ledger ORDER BY n")
    p.finish()
