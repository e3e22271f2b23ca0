#!/usr/bin/python3
# Expected to fail.
"""T1, with no split: PostgreSQL's manual says that statement_timestamp() and transaction_timestamp() are equal in a transaction's
first command, and code uses that to tell whether it runs in a transaction block. Through a router they differ in stored code, so a
guard such as "this must run in a transaction" passes outside one. One query string also gets several statement times.

Cause: the router sends its own BEGIN ahead of a lone statement, and each statement of a string as a message of its own.
sql/analyze/function.go builtin takes statement_timestamp for the clock, "which needs no sharing".
CONTROL=1 asks inside a transaction block only.
"""
from pair import pair
from rig import CONTROL

IN_BLOCK = "SELECT statement_timestamp() <> transaction_timestamp()"

with pair("CREATE TABLE log (at timestamptz DEFAULT statement_timestamp())", s1="", s2="") as p:
    p.both("BEGIN")
    p.compare(IN_BLOCK)
    p.both("COMMIT")
    if not CONTROL:
        p.compare(IN_BLOCK)
        p.both("INSERT INTO log DEFAULT VALUES; INSERT INTO log DEFAULT VALUES")
        p.compare("SELECT count(DISTINCT at) FROM log")
    p.finish()
