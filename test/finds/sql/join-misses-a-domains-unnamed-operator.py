#!/usr/bin/python3
"""A join across stores compares a domain's values by the application's operator, also where the statement does not name that.

Promise: T1. Fetched values had their base type unless the text named such an operator. CONTROL=1 names it.
"""
from pair import pair
from rig import CONTROL

SCHEMA = "CREATE DOMAIN digit AS int;" + "".join(
    f"""CREATE FUNCTION {name}(digit, digit) RETURNS bool IMMUTABLE STRICT LANGUAGE sql AS 'SELECT $1::int % 10 {op} $2::int % 10';
    CREATE OPERATOR {op} (leftarg = digit, rightarg = digit, function = {name});"""
    for name, op in (("alike", "="), ("at_least", ">="))) + "".join(
    f"CREATE TABLE {t} (id int PRIMARY KEY, d digit UNIQUE); INSERT INTO {t} VALUES (1, 1), (2, {n}), (3, NULL), (4, 2);" for t, n in (("t", 11), ("a_t", 21)))
QUERIES = [
    "t JOIN a_t USING (d)",
    "t JOIN a_t USING (d) WHERE t.id = 2",
    "t NATURAL JOIN (SELECT d FROM a_t) a",
    "t WHERE d IN (SELECT d FROM a_t)",
    "t WHERE d >= ALL (SELECT d FROM a_t WHERE id < 3)",
    "t, a_t WHERE CASE t.d WHEN a_t.d THEN true END",
    "t, a_t WHERE t.d BETWEEN a_t.d AND 99",
]

with pair(SCHEMA, s2="") as p:
    for query in ["t JOIN a_t ON t.d = a_t.d"] if CONTROL else QUERIES:
        for lock in "", "FOR UPDATE OF t":
            p.compare(f"SELECT t.id FROM {query} ORDER BY 1 {lock}", may_refuse=False)
    p.finish()
