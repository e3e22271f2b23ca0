#!/usr/bin/python3
"""Dynamic SQL that takes a column's name from a row, or computes it, does not show that the orders of a batch share an xmin.
Stored code that has done so before the sale goes on working, and so does dynamic SQL whose columns are in sight."""
from crowd import SELL, STOCK, commit_together, run
from rig import answer, cluster, connect, verdict

ORDERS, REFUSED = 8, "ERROR 0A000"
SCHEMA = STOCK + """CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE reported (id int PRIMARY KEY);
    CREATE TABLE reports (col text, tab text); INSERT INTO reports VALUES ('xmin', 'orders'); CREATE TABLE asked (col text);
    CREATE FUNCTION kinds(col text, tab text DEFAULT 'orders', OUT n bigint) LANGUAGE plpgsql AS $$
        BEGIN EXECUTE format('SELECT count(DISTINCT %I::text) FROM %I', col, tab) INTO n; END $$;
    CREATE FUNCTION opened(q text, c refcursor) RETURNS void LANGUAGE plpgsql AS 'BEGIN OPEN c FOR EXECUTE q; END';
    CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', kinds(NEW.col); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER tell AFTER INSERT ON asked DEFERRABLE FOR EACH ROW EXECUTE FUNCTION tell()"""
COMPUTED, LATE = "reverse('nimx')", ("BEGIN", "SET CONSTRAINTS ALL DEFERRED", "INSERT INTO asked SELECT col FROM reports")
WANTED = {
    ("SELECT kinds(col) FROM reports",): REFUSED, (f"SELECT kinds({COMPUTED})",): REFUSED, ("INSERT INTO reports SELECT kinds('xmin')",): REFUSED,
    (f"SELECT query_to_xml('SELECT ' || {COMPUTED} || ' FROM orders WHERE ctid = ''(0,1)''', true, true, '')",): REFUSED,
    ("DO $$ BEGIN EXECUTE 'SELECT kinds(col) FROM reports'; END $$",): REFUSED,
    (f"DO $$ BEGIN PERFORM kinds({COMPUTED}); COMMIT; END $$",): REFUSED, (f"CREATE TABLE kept AS SELECT kinds({COMPUTED})",): REFUSED,
    ("BEGIN", f"SELECT opened('SELECT ' || {COMPUTED} || ' FROM orders', 'c')", "FETCH ALL c"): REFUSED,
    LATE[2:]: REFUSED, (*LATE, "COMMIT"): REFUSED, (*LATE, "SET CONSTRAINTS ALL IMMEDIATE"): REFUSED,
    ("SELECT (SELECT count(*) FROM asked), count(*) FROM reports",): [(0, 1)],
    ("SELECT kinds('id', tab) FROM reports",): [(ORDERS,)], ("SELECT kinds(col, 'reported') FROM reports",): [(ORDERS,)],
}

with cluster("shared", nodes=1) as c:
    router = c.routers()[0]
    db = connect(router)
    db.execute(SCHEMA)
    db.execute("SELECT kinds(col, 'reported') FROM reports")
    db.execute(f"DO $$ BEGIN PERFORM kinds({COMPUTED}); END $$")
    for table in ("orders", "reported"):
        commit_together(router, [(SELL, f"INSERT INTO {table} VALUES ({n})") for n in range(ORDERS)])
    assert answer(connect(c.primary("shared")["dsn"]), "SELECT kinds('xmin')") != [(ORDERS,)], "nothing was batched"
    wrong = {statements: got for statements, right in WANTED.items() if (got := run(router, statements)[-1]) != right}
    verdict(not wrong, f"wrong answers: {wrong}")
