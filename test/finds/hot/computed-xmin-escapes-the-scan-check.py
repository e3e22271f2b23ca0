#!/usr/bin/python3
"""Dynamic SQL that takes the name xmin from a row gives one PostgreSQL's answer, or is refused."""
from crowd import SELL, STOCK, commit_together, run
from rig import answer, cluster, connect, plain, verdict

SCHEMA = STOCK + """CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE reports (col text, q text);
    INSERT INTO reports VALUES ('xmin', 'SELECT count(DISTINCT xmin::text) FROM orders');
    CREATE FUNCTION kinds(col text, OUT n bigint) LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE format('SELECT count(DISTINCT %I::text) FROM orders', col) INTO n; END $$;
    CREATE FUNCTION quoted(q text, OUT n text) LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE format('SELECT query_to_xml(%L, true, true, '''')', q) INTO n; END $$;
    CREATE FUNCTION commented(col text, OUT n bigint) LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE format('SELECT count(DISTINCT -- a column of the table
            %I::text) FROM orders', col) INTO n; END $$;
    CREATE FUNCTION operand(col text, OUT n bigint) LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE format('SELECT count(DISTINCT substring(repeat(''a'', 100000) FROM %I::text::int)) FROM orders', col) INTO n; END $$;
    CREATE FUNCTION by_ctid(col text, OUT n bigint) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO orders VALUES (100);
        EXECUTE format('SELECT count(DISTINCT %I::text) FROM orders WHERE ctid = ANY($1)', col) INTO n USING '{"(0,1)","(0,2)"}'::tid[]; END $$;
    CREATE FUNCTION audit() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        IF (SELECT kinds(col) FROM reports) < 8 THEN RAISE 'shared'; END IF; END $$"""
CASES = {
    "a held cursor": ["DECLARE c CURSOR WITH HOLD FOR SELECT kinds(col) FROM reports", "FETCH c"],
    "a quoted query": ["SELECT quoted(q) FROM reports"],
    "a comment": ["SELECT commented(col) FROM reports"],
    "an operand after FROM": ["SELECT operand(col) FROM reports"],
    "an error": ["SELECT audit()"],
    "ctid after an insert": ["BEGIN", "SELECT by_ctid(col) FROM reports"],
}
ORDERS = [(SELL, f"INSERT INTO orders VALUES ({n})") for n in range(8)]

with cluster("shared", nodes=1) as c, plain() as reference:
    router, wrong = c.routers()[0], {}
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    commit_together(router, ORDERS)
    for order in ORDERS:
        run(reference, ["BEGIN", *order, "COMMIT"])
    assert answer(connect(c.primary("shared")["dsn"]), "SELECT kinds('xmin')") != [(8,)], "nothing was batched"
    for name, statements in CASES.items():
        expected, got = run(reference, statements)[-1], run(router, statements)
        if got[-1] not in (expected, "ERROR 0A000") and got != ["ERROR 0A000", "ERROR 34000"]:
            wrong[name] = (got, expected)
    verdict(not wrong, f"got, and expected: {wrong}")
