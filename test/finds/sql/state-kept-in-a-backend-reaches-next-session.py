#!/usr/bin/python3
"""State that a function keeps in its backend's memory does not reach the next session through the pool.

The Perl case runs where PL/Perl is installed. With CONTROL=1 the first session sends LOAD, which pins its connection.
"""
from pair import pair
from rig import CONTROL, answer

SCHEMA = "CREATE EXTENSION isn; CREATE TABLE books (isbn isbn13); SELECT pg_replication_origin_create('importer');"
CASES = [("SELECT pg_replication_origin_session_setup('importer')", "SELECT pg_replication_origin_session_is_setup()"),
         ("SELECT isn_weak(true)", "INSERT INTO books VALUES ('978-0-393-04002-1')")]
UNKNOWN = """CREATE FUNCTION tolerate(bool) RETURNS bool LANGUAGE c AS '$libdir/isn', 'accept_weak_input';
CREATE FUNCTION tolerates() RETURNS bool STABLE LANGUAGE c AS '$libdir/isn', 'weak_input_status'"""
PERL = """CREATE EXTENSION plperl;
CREATE FUNCTION set_tenant(text) RETURNS text LANGUAGE plperl AS '$_SHARED{tenant} = $_[0]';
CREATE FUNCTION tenant() RETURNS text STABLE LANGUAGE plperl AS 'return $_SHARED{tenant}';
CREATE TABLE letters AS SELECT 'ann' AS owner, 'for ann' AS body"""

with pair(SCHEMA, "", "") as p:
    if answer(p.theirs, "SELECT 1 FROM pg_available_extensions WHERE name = 'plperl'"):
        p.both(PERL)
        CASES.append(("SELECT set_tenant('ann')", "SELECT body FROM letters WHERE owner = tenant()"))
    if CONTROL:
        p.both("LOAD 'plpgsql'")
    others = p.connect()
    for keep, use in CASES:
        if p.compare(keep):
            p.judge(use, answer(others[1], use), answer(others[0], use))
    p.both(UNKNOWN)
    setter, reader = p.connect(), p.connect()
    for conn in setter:
        conn.execute("LOAD 'plpgsql'; SELECT tolerate(true)" if CONTROL else "SELECT tolerate(true)")
    p.judge("unknown code in C", *([answer(conns[i], "SELECT tolerates()") for conns in (reader, setter)] for i in (1, 0)))
    p.finish()
