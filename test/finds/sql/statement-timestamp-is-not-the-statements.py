#!/usr/bin/python3
"""PostgreSQL's manual says that statement_timestamp() and transaction_timestamp() are equal in a transaction's first command, and code
uses that to tell whether it runs in a transaction block. One query string has one statement time, in stored code too, and in every store.

CONTROL=1 asks inside a transaction block only.
"""
from pair import Pair
from rig import CONTROL, cluster, plain

IN_BLOCK = "SELECT statement_timestamp() <> transaction_timestamp()"
SCHEMA = """CREATE TABLE log (at timestamptz DEFAULT statement_timestamp(), began timestamptz DEFAULT now()); CREATE TABLE a_log (LIKE log INCLUDING ALL);
CREATE FUNCTION in_block() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN statement_timestamp() <> CURRENT_TIMESTAMP; END';
CREATE PROCEDURE commits() LANGUAGE plpgsql AS 'BEGIN ASSERT NOT in_block(); COMMIT; END';
CREATE FUNCTION runs(q text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE q; END'"""
HERE, THERE = "INSERT INTO log DEFAULT VALUES", "INSERT INTO a_log DEFAULT VALUES"

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    p = Pair(c, reference)
    p.both(SCHEMA)
    p.both("BEGIN")
    p.compare(IN_BLOCK)
    p.both("COMMIT")
    if not CONTROL:
        p.compare(IN_BLOCK)
        p.both(f"{HERE}; {HERE}")
        p.compare("SELECT count(DISTINCT at) FROM log")
    p.split([("ga", "a_*", "s1")])
    for messages in [] if CONTROL else [
        [THERE], [f"{THERE}; {HERE}; {THERE}"], [f"{HERE}; COMMIT; {THERE}"], [f"BEGIN; {THERE}; {HERE}", THERE, HERE, "COMMIT"],
        ["BEGIN", f"{HERE}; {THERE}", f"SAVEPOINT s; {THERE}; ROLLBACK TO s; {THERE}", "ROLLBACK TO s", THERE, "COMMIT"],
        [f"SELECT runs('{HERE}'); SELECT runs('{HERE}')"], ["INSERT INTO a_log (at) SELECT statement_timestamp() FROM (SELECT count(*) FROM log) n"],
    ]:
        for sql in ["DELETE FROM log", "DELETE FROM a_log"] + messages:
            p.both(sql)
        p.compare(f"SELECT count(DISTINCT at), count(DISTINCT began), count(*) FILTER (WHERE at = began) FROM (TABLE log UNION ALL TABLE a_log) l -- {messages}", may_refuse=False)
    p.compare("CALL commits()")
    for step in "SELECT", "BEGIN":
        p.both(step)
        p.compare("SELECT in_block()", may_refuse=False)
        p.compare("SELECT in_block() FROM a_log", may_refuse=False)
    p.finish()
