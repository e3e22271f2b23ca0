#!/usr/bin/python3
"""In a join across stores, a parameter that is used twice loses its enum or citext type, and is compared as text: other rows, or a false error.

Breaks T1 and Q1. Cause: dropSettled (join/final.go) takes out the filter that gave the parameter its type, and loadParamTypes (compile.go) tells
the home only of built-in types. The parameter's other use then makes it a text. CONTROL=1 casts the parameter in both places.
"""
from pair import pair
from rig import CONTROL, answer

SCHEMA = """CREATE EXTENSION citext; CREATE TYPE level AS ENUM ('low', 'medium', 'high');
    CREATE TABLE customers (id int PRIMARY KEY, paged bool); INSERT INTO customers SELECT generate_series(1, 300);
    CREATE TABLE a_tickets (id int PRIMARY KEY, customer int, level level, agent citext);
    INSERT INTO a_tickets VALUES (1, 1, 'high', 'Ann'), (2, 2, 'low', 'Bob'); ANALYZE"""
LEVEL, AGENT = ("%(v)s::level", "%(v)s::citext") if CONTROL else ("%(v)s", "%(v)s")
JOIN = "FROM a_tickets t JOIN customers c ON c.id = t.customer"

with pair(SCHEMA, s2="") as p:
    for sql, value in (
        (f"SELECT t.id {JOIN} WHERE t.level = {LEVEL} AND ({LEVEL} >= 'medium' OR c.paged)", "high"),
        (f"UPDATE customers c SET paged = {LEVEL} >= 'medium' FROM a_tickets t WHERE c.id = t.customer AND t.level = {LEVEL} RETURNING paged", "high"),
        (f"SELECT t.id {JOIN} WHERE t.agent = {AGENT} AND {AGENT} IN ('ann', 'bob')", "ANN"),
        (f"SELECT t.id {JOIN} WHERE (t.level = {LEVEL} OR {LEVEL} IS NULL) AND (c.id > 0 OR {LEVEL} IS NULL)", "high"),
    ):
        print(sql)
        p.judge(sql, answer(p.theirs, sql, {"v": value}), answer(p.ours, sql, {"v": value}))
    p.finish()
