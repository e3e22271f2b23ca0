#!/usr/bin/python3
"""A key between stores treats the old orphans of a NOT VALID key, and DDL on partitions beside a deferred check, as PostgreSQL does (P7, T1).

The control moves nothing.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);
CREATE TABLE a_old (id int, parent int, n int); INSERT INTO a_old VALUES (1, 9, 0), (2, 1, 0);
ALTER TABLE a_old ADD FOREIGN KEY (parent) REFERENCES parents DEFERRABLE NOT VALID;
CREATE TABLE a_parts (id int, parent int REFERENCES parents INITIALLY DEFERRED) PARTITION BY LIST (id);
CREATE TABLE a_one PARTITION OF a_parts FOR VALUES IN (1); CREATE TABLE a_two PARTITION OF a_parts FOR VALUES IN (2);
CREATE PROCEDURE backfill() LANGUAGE plpgsql AS $$ BEGIN UPDATE a_old SET n = 5; COMMIT; UPDATE a_old SET n = 6 WHERE id = 2; UPDATE a_old SET n = 7 WHERE id = 2; END $$"""
TOUCH, PENDING, DETACH = "UPDATE a_old SET n = n + 1", "INSERT INTO a_parts VALUES (1, 7)", "ALTER TABLE a_parts DETACH PARTITION a_one"
DEFER, DUE = "SET CONSTRAINTS ALL DEFERRED", "SET CONSTRAINTS ALL IMMEDIATE"
CASES = [
    [DEFER, "INSERT INTO a_old VALUES (3, 9)", "DELETE FROM a_old WHERE id = 3", DUE],
    [DEFER, "SAVEPOINT s", "INSERT INTO a_old VALUES (3, 9)", "RELEASE s", DUE],
    [DEFER, "INSERT INTO a_old VALUES (3, 9)", "UPDATE a_old SET n = 1 WHERE id = 3", DUE],
    [TOUCH, TOUCH + " WHERE id = 2", TOUCH],
    ["SAVEPOINT s", TOUCH, "ROLLBACK TO s", TOUCH, DEFER, TOUCH, DUE],
    [PENDING, "DROP TABLE a_one"], [PENDING, "TRUNCATE a_one"], [PENDING, "TRUNCATE a_parts"], [PENDING, "ALTER TABLE a_parts ADD n int"],
    [PENDING, "CREATE INDEX ON a_one (id)"], [PENDING, "TRUNCATE a_two", "DROP TABLE a_two", DUE],
    [PENDING, DETACH, DUE], [PENDING, DETACH, "DROP TABLE a_one"], [PENDING, DETACH, "INSERT INTO parents VALUES (7)", DUE],
    [PENDING, "ALTER TABLE a_parts DETACH PARTITION a_two", DUE],
    [PENDING, "CREATE TABLE a_three (LIKE a_parts)", "DROP TABLE a_three", "INSERT INTO parents VALUES (7)", DUE, "DROP TABLE a_one"],
]

with pair(SCHEMA, "" if CONTROL else "a_*", "") as p:
    for case in CASES:
        for sql in ["BEGIN", *case, "ROLLBACK"]:
            p.compare(sql, may_refuse=False)
    for sql in (TOUCH, TOUCH, f"{TOUCH}; {TOUCH}", "CALL backfill()", "SELECT * FROM a_old ORDER BY id", "BEGIN", PENDING, DETACH, "COMMIT", "TABLE a_one"):
        p.compare(sql, may_refuse=False)
    p.finish()
