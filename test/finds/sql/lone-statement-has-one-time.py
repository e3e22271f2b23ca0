#!/usr/bin/python3
"""statement_timestamp() equals now() in a simple query outside a transaction block, in any store, and not inside one."""
from pair import pair

with pair("CREATE TABLE near (at timestamptz, too timestamptz DEFAULT statement_timestamp()); CREATE TABLE a_far (LIKE near INCLUDING ALL)", s2="") as p:
    for table in ("near", "a_far"):
        p.compare(f"INSERT INTO {table} VALUES (statement_timestamp()) RETURNING at = too, now() IS NULL", may_refuse=False)
    for step in ("SELECT", "BEGIN"):
        p.both(step)
        for rest in ("", "FROM a_far", "FROM near, a_far WHERE a_far.at <= pg_catalog.statement_timestamp()"):
            p.compare(f"SELECT statement_timestamp() = transaction_timestamp() {rest}", may_refuse=False)
    p.both("COMMIT")
    p.compare("SELECT statement_timestamp = now(), s.statement_timestamp = t.a FROM statement_timestamp() t (a), (SELECT statement_timestamp()) s", may_refuse=False)
    p.compare("SELECT statement_timestamp = now() FROM statement_timestamp()", may_refuse=False)
    p.finish()
