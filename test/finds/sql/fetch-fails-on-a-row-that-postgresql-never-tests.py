#!/usr/bin/python3
"""A filter that fails on some rows fails a statement across stores only if it does so on one PostgreSQL."""
from pair import pair

SCHEMA = """CREATE TABLE items (id int PRIMARY KEY, kind text); INSERT INTO items SELECT i, 'text' FROM generate_series(1, 50) i; CREATE TABLE found (n bigint);
CREATE TABLE a_values (item int, value text, parts int); INSERT INTO a_values VALUES (1, '7', 1), (99, 'seven', 0); ANALYZE"""
STATEMENTS = [
    "SELECT CASE WHEN kind = 'number' THEN (SELECT count(*) FROM a_values WHERE value::int > 5) END FROM items WHERE id = 1",
    "SELECT coalesce(kind, (SELECT value FROM a_values WHERE 10 / parts > 5)) FROM items WHERE id < 3",
    "SELECT (SELECT value FROM a_values WHERE item = id AND value::int > 5) FROM items ORDER BY id",
    "SELECT id FROM items WHERE kind = 'text' OR EXISTS (SELECT FROM a_values WHERE to_date(value, 'YYYY') > '2000-01-01') ORDER BY id",
    "SELECT id FROM items WHERE kind = 'number' AND id + 0 < (SELECT max(item) FROM a_values WHERE value::int > 5)",
    *(f"SELECT CASE WHEN kind = 'number' THEN (SELECT count(*) FROM a_values WHERE {test}) END FROM items WHERE id = 1"
      for test in ("item * 100000000 > 0", "date_part(value, date '2000-01-01') > 0", "to_jsonb(item) - 'a' = '{}'")),
    "INSERT INTO found SELECT CASE WHEN kind = 'number' THEN (SELECT count(*) FROM a_values WHERE value::int > 5) END FROM items",
    "SELECT (SELECT count(*) FROM a_values WHERE value::int > 5) FROM items",  # which fails in both
]

with pair(SCHEMA, s2="") as p:
    for sql in STATEMENTS:
        p.compare(sql, may_refuse=False)
    for level in "READ COMMITTED", "REPEATABLE READ":
        p.both(f"BEGIN ISOLATION LEVEL {level}; INSERT INTO found VALUES (1); INSERT INTO a_values VALUES (2, '8', 1)")
        for sql in STATEMENTS[:-1]:
            p.compare(sql, may_refuse=False)
        p.compare("COMMIT", may_refuse=False)
        p.compare("SELECT (SELECT count(*) FROM a_values), count(*), count(n) FROM found", may_refuse=False)
    p.finish()
