#!/usr/bin/python3
# Expected to fail.
"""A procedure that commits does not store a batch's shared xmin, although no code and no row spells the column's name or the table's."""
from crowd import SELL, STOCK, commit_together, run
from rig import cluster, connect, verdict

SCHEMA = STOCK + """CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE kept (n bigint);
    CREATE TABLE reports AS SELECT reverse('SELECT count(DISTINCT xmin::text) FROM orders') AS q;
    CREATE PROCEDURE job() LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN
        EXECUTE (SELECT reverse(q) FROM reports) INTO n; INSERT INTO kept VALUES (n); COMMIT; END $$"""

with cluster("shared", nodes=1) as c:
    router = c.routers()[0]
    connect(router).execute(SCHEMA)
    commit_together(router, [(SELL, f"INSERT INTO orders VALUES ({n})") for n in range(8)])
    got = run(router, ["CALL job()", "SELECT n FROM kept"])
    verdict(got[1] in ([], [(8,)]), f"eight orders, and {got}")
