#!/usr/bin/python3
"""PostgreSQL asks no privilege for a CTE that nothing uses, and still rejects one that makes no sense. A join between stores does the same."""
from pair import pair

SCHEMA = """CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE TABLE a_t (id int PRIMARY KEY, secret text, feels mood); INSERT INTO a_t VALUES (1, 's', 'sad');
CREATE TABLE c_t (id int PRIMARY KEY, v text); INSERT INTO c_t VALUES (1, 'c');
CREATE ROLE ann; GRANT SELECT (id) ON a_t TO ann; GRANT SELECT, UPDATE ON c_t TO ann"""

with pair(SCHEMA, s2="") as p:
    p.both("SET ROLE ann")
    for sql in (
        "WITH x (s) AS (SELECT secret FROM a_t) SELECT v FROM c_t",
        "WITH x AS (SELECT secret FROM a_t), y AS (TABLE x) SELECT v FROM c_t",
        "WITH x AS (SELECT secret FROM a_t), y AS (SELECT id FROM a_t) SELECT v FROM c_t JOIN y USING (id)",
        "WITH x AS (SELECT secret FROM a_t) UPDATE c_t SET v = 'd' RETURNING v",
        "WITH x AS MATERIALIZED (SELECT secret FROM a_t), y AS (TABLE x) SELECT v FROM c_t",
        "WITH x AS (SELECT secret FROM a_t), y AS (TABLE x) SELECT * FROM c_t, y",
        "WITH x AS (SELECT secret FROM a_t) SELECT * FROM c_t, (WITH y AS (TABLE x) TABLE y) z",
        "WITH x AS (SELECT nothing FROM a_t) SELECT v FROM c_t",
        "WITH x (a, b) AS (SELECT id FROM a_t) SELECT v FROM c_t",
        "WITH x AS (SELECT id + secret FROM a_t) UPDATE c_t SET v = 'e'",
        "PREPARE q AS WITH x AS (SELECT secret FROM a_t WHERE feels = $1) SELECT v FROM c_t WHERE id = $2", "EXECUTE q ('sad', 1)",
        "RESET ROLE", "WITH x AS (UPDATE a_t SET secret = 't' RETURNING id) SELECT v FROM c_t", "TABLE a_t", "TABLE c_t",
    ):
        p.compare(sql, may_refuse=False)
    p.finish()
