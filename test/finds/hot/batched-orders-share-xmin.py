#!/usr/bin/python3
"""The rows of different transactions never show one xmin to a client: a table that has been batched refuses that, and one
that has been listed is not batched, unless that was by a role which may not read it. A table under row_versions allows both."""
from crowd import SELL, STOCK, commit_together
from rig import answer, cluster, connect, verdict

TABLES, ORDERS, REFUSED = ("orders", "listed", "declared"), 8, "ERROR 0A000"
SCHEMA = STOCK + "".join(f"CREATE TABLE {table} (id int PRIMARY KEY);" for table in TABLES) + """CREATE VIEW stamped AS SELECT xmin AS stamp FROM orders;
    CREATE FUNCTION writers() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(DISTINCT xmin::text) FROM orders); END';
    CREATE FUNCTION dynamic(OUT n bigint) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT count(DISTINCT xmin::text) FROM orders' INTO n; END $$;
    CREATE ROLE stranger LOGIN PASSWORD 'stranger'"""
COLUMNS = "(SELECT string_agg(attname, ',') FROM pg_attribute WHERE attrelid = 'orders'::regclass{})"
PIECED = {"'SELECT x' || 'min FROM orders'": REFUSED, "concat('SELECT xm', 'i', 'n FROM orders')": REFUSED, "format('SELECT x%s FROM orders', 'min')": REFUSED,
          f"'SELECT ' || {COLUMNS.format('')} || ' FROM orders'": REFUSED, f"'SELECT ' || {COLUMNS.format(' AND attnum > 0')} || ' FROM orders'": "DO",
          "'SELECT ' || 'min' || '(id) FROM orders x'": "DO"}
SHARED = "SELECT count(*) > count(DISTINCT xmin::text) FROM {}"

with cluster("shared", nodes=1) as c:
    c.declare_row_versions("public.decl*")
    seller, reader = c.routers()
    connect(seller).execute(SCHEMA)
    db, direct = connect(reader), connect(c.primary("shared")["dsn"])
    db.execute("SELECT xmin FROM listed WHERE id = 1; SELECT id, xmin FROM declared")
    stranger = connect(reader, user="stranger", password="stranger")
    for sql in ("SELECT xmin FROM orders", "DO 'BEGIN PERFORM xmin FROM orders; END'"):
        assert answer(stranger, sql) == "ERROR 42501"
    for table in TABLES:
        commit_together(seller, [(SELL, f"INSERT INTO {table} VALUES ({n})") for n in range(ORDERS)])
    assert answer(direct, SHARED.format("orders")) == [(True,)], "nothing was batched"
    wanted = {
        SHARED.format("orders"): REFUSED, "SELECT xmin FROM orders": REFUSED, "SELECT (o).xmin FROM orders o WHERE id IN (1, 2)": REFUSED,
        "TABLE stamped": REFUSED, "SELECT writers()": REFUSED, "SELECT a.id FROM orders a JOIN orders b ON a.xmin = b.xmin WHERE a.id = 1": REFUSED,
        "SELECT count(l.xmin) FROM listed l JOIN orders USING (id)": [(ORDERS,)], "SELECT xmin FROM orders WHERE id = 1": REFUSED,
        "SELECT dynamic()": REFUSED, "SELECT query_to_xml('SELECT xmin FROM orders', true, true, '')": REFUSED,
        "CREATE TABLE kept AS SELECT xmin AS v FROM orders": REFUSED, "CREATE TEMP VIEW mine AS SELECT xmin AS v FROM orders": REFUSED,
        "SELECT xmin AS v INTO TEMP kept FROM orders": REFUSED, "CREATE TEMP TABLE ids AS SELECT id FROM orders": f"SELECT {ORDERS}",
        "CREATE TABLE kept AS TABLE stamped": REFUSED, SHARED.format("listed"): [(False,)], SHARED.format("declared"): [(True,)],
    } | {f"DO $$ BEGIN EXECUTE {text}; END $$": right for text, right in PIECED.items()}
    wrong = {sql: got for sql, right in wanted.items() if (got := answer(db, sql)) != right}
    verdict(not wrong, f"wrong answers: {wrong}")
