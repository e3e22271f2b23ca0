#!/usr/bin/python3
"""A transaction that is shown a hot row in a crowd gets the answers of one PostgreSQL, whatever it goes on to do."""
from crowd import heat, run
from rig import cluster, connect, plain, verdict
from turns import SCHEMA, TAKE, throng

MORE = """; CREATE TYPE mood AS ENUM ('calm', 'wild');
ALTER TABLE stock ADD price numeric(6, 2) DEFAULT 1.5, ADD note varchar(5), ADD mood mood DEFAULT 'calm', ADD small smallint DEFAULT 32000,
    ADD code char(3) UNIQUE, ADD gap int, ADD rest int GENERATED ALWAYS AS (most - sold) STORED;
UPDATE stock SET code = id;
CREATE TABLE bins (id int PRIMARY KEY, held int DEFAULT 0, version int DEFAULT 0); INSERT INTO bins VALUES (0), (1);
CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.version := OLD.version + 1; RETURN NEW; END $$;
CREATE TRIGGER bump BEFORE UPDATE ON bins FOR EACH ROW EXECUTE FUNCTION bump()"""
ADD, ALL = "UPDATE stock SET small = small + {} WHERE id = 1 AND sold < most RETURNING small, rest", "SELECT * FROM stock WHERE id = 1"
CASES = {
    "reads back": [ALL, "SELECT s.sold * 2 AS twice, gap + 1, 'x' FROM stock s WHERE s.id = 1 LIMIT 1"],
    "other types": ["UPDATE stock SET price = price * 1.333, note = '', mood = 'wild' WHERE id = 1 RETURNING *", ALL, "UPDATE stock SET note = NULL WHERE id = 1", ALL],
    "sums, to an overflow": [ADD.format(300), ADD.format(300), ADD.format(-5), ADD.format(300)],
    "a product that overflows": [f"SELECT most * {n} FROM stock WHERE id = 1" for n in (2, 2000, 3000)],
    "a null": ["UPDATE stock SET gap = 1 WHERE id = 1", *["SELECT gap + 1 FROM stock WHERE id = 1", "UPDATE stock SET gap = NULL WHERE id = 1"] * 2],
    "conditions": [f"SELECT sold FROM stock WHERE id = 1 AND (NOT sold > {n} OR most = 0)" for n in (900, 800, -1)],
    "limits": [f"SELECT sold FROM stock WHERE id = 1 LIMIT {n}" for n in (1, 2, 0)],
    "a failed check": [f"UPDATE stock SET sold = {n} WHERE id = 1" for n in (5, 6, 2000000)],
    "a miss": ["UPDATE stock SET sold = sold + 1 WHERE id = 2 AND sold < 0 RETURNING sold", TAKE.format(99)],
    "two rows": [TAKE.format(3), "SELECT id, sold FROM stock WHERE id IN (1, 3, 4) ORDER BY id DESC FOR UPDATE", "UPDATE stock SET sold = sold + id WHERE id IN (4, 3)"],
    "an order by a result's name": [TAKE.format(3), "SELECT -id AS id FROM stock WHERE id IN (1, 3) ORDER BY id"],
    "another key": [sql for n in (1, 7, 7) for sql in (f"UPDATE stock SET sold = sold + 2 WHERE code = '{n}' RETURNING id, sold", f"SELECT sold FROM stock WHERE code = '{n}'")],
    "that key goes to another row": ["UPDATE stock SET code = 'x' WHERE id = 7", "UPDATE stock SET code = '7' WHERE id = 8"],
    "and is used again": ["UPDATE stock SET sold = sold + 2 WHERE code = '7' RETURNING id, sold"],
    "a row that is only locked": ["SELECT sold FROM stock WHERE id = 5 FOR UPDATE"],
    "a read of the whole table": ["SELECT sold FROM stock WHERE id = 2 FOR UPDATE", "UPDATE stock SET sold = 40 WHERE id = 2", "SELECT sum(sold) FROM stock WHERE id > 0"],
    "an aggregate": ["SELECT count(*), max(sold) FROM stock WHERE id = 1"],
    "a savepoint": ["SAVEPOINT s", TAKE.format(1), "ROLLBACK TO s", ALL],
    "a caught error": ["SAVEPOINT s", "SELECT 1 / 0", "ROLLBACK TO s", ALL],
    "a duplicate": ["INSERT INTO sales VALUES (1, 1, 7)"] * 2,
    "a deletion": [TAKE.format(6), "DELETE FROM stock WHERE id = 6 RETURNING sold"],
    "a table that is not hot": ["SELECT id FROM buyers WHERE id = 2 FOR UPDATE", TAKE.format(3)],
    "a trigger": ["SELECT held, version FROM bins WHERE id = 1 FOR UPDATE", "UPDATE bins SET held = 4 WHERE id = 1 RETURNING held", "SELECT held FROM bins WHERE id = 1"],
    "a trigger's column": ["UPDATE bins SET held = 5 WHERE id = 1", "SELECT version FROM bins WHERE id = 1"],
    "a trigger's column, returned": ["UPDATE bins SET held = 6 WHERE id = 1 RETURNING version"],
}

with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    router, wrong = c.routers()[0], []
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA + MORE)
    for name, statements in CASES.items():
        script = ["BEGIN", TAKE.format(1), *statements, "COMMIT", "SELECT * FROM stock WHERE id > 0 ORDER BY id", "SELECT * FROM bins WHERE id > 0", "TABLE buyers", "TABLE sales"]
        throng(c, TAKE.format(0))
        if "trigger" in name:
            heat(router, "UPDATE bins SET held = held + 1 WHERE id = 0")
        got, expected = run(router, script), run(reference, script)
        if got != expected:
            print(f"{name}\n  expected {expected}\n  got      {got}")
            wrong.append(name)
    verdict(not wrong, f"{len(wrong)} of {len(CASES)} cases differ from one PostgreSQL {wrong}")
