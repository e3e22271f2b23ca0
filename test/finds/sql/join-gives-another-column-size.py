#!/usr/bin/python3
"""A report of storage by tenant, sum(pg_column_size(body)) over a join, counts fetched values uncompressed: 100,004 bytes for 1,156. pg_column_compression gives NULL.

Promise: T1, Q1, E9.
Cause: a fetched value is detoasted (cross/join/ship.go), and these functions are not refused as system columns are. CONTROL=1 asks for octet_length.
"""
from pair import pair
from rig import CONTROL

F = "octet_length" if CONTROL else "pg_column_size"
with pair("".join(f"CREATE TABLE {t} (id int PRIMARY KEY, body text); INSERT INTO {t} VALUES (1, repeat('x', 100000));" for t in ("t", "a_t")), s2="") as p:
    p.compare(f"SELECT sum({F}(t.body)), sum({F}(a_t.body)) FROM t JOIN a_t USING (id)")
    p.compare(f"SELECT {F}(body) FROM (TABLE t UNION ALL TABLE a_t) u")
    p.compare("SELECT pg_column_compression(t.body), pg_column_compression(a_t.body) FROM t, a_t")
    p.compare(f"SELECT {F}(body) FROM a_t", may_refuse=False)
    p.finish()
