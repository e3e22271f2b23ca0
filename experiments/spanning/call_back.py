#!/usr/bin/python3
"""Times two ways for a PL/pgSQL function to have a router run a statement for it. See journal/routines.md.

Give it the DSN of an empty database. Each call's statement is one round trip on a second connection, as it would be in another store.
"""
import sys
import time

import psycopg

CALLS, RUNS = 8, 200
home, side, other = (psycopg.connect(sys.argv[1], autocommit=True) for _ in range(3))
home.execute("""
    CREATE UNLOGGED TABLE IF NOT EXISTS answer (call int PRIMARY KEY, value text);
    INSERT INTO answer VALUES (0, '') ON CONFLICT DO NOTHING;
    CREATE OR REPLACE FUNCTION waiting(calls int) RETURNS void LANGUAGE plpgsql AS $$
    DECLARE got text;
    BEGIN
        FOR n IN 1 .. calls LOOP
            RAISE INFO '%', n;
            PERFORM pg_advisory_lock_shared(n), pg_advisory_unlock_shared(n);
            SELECT value INTO STRICT got FROM answer WHERE call = 0 AND value = n::text;
        END LOOP;
    END $$""")


def serve(notice: psycopg.errors.Diagnostic) -> None:
    n = int(notice.message_primary or 0)
    other.execute("SELECT 1", prepare=True)
    side.execute(f"BEGIN; SET LOCAL synchronous_commit = off; UPDATE answer SET value = '{n}'; COMMIT; SELECT pg_advisory_lock({n + 1}), pg_advisory_unlock({n})")


def waiting() -> None:
    side.execute("SELECT pg_advisory_unlock_all(), pg_advisory_lock(1)")
    home.execute("SELECT waiting(%s)", [CALLS], prepare=True)


def repeating() -> None:
    steps = "n := n + 1; IF n > cardinality(answers) THEN RAISE INFO '%', n; RETURN; END IF; got := answers[n];" * CALLS
    for known in range(CALLS + 1):
        side.execute(f"DO $$ DECLARE answers text[] := '{{{','.join('x' * known)}}}'; n int := 0; got text; BEGIN {steps} END $$")
        if known < CALLS:
            other.execute("SELECT 1", prepare=True)


def alone() -> None:
    for _ in range(CALLS):
        other.execute("SELECT 1", prepare=True)


home.add_notice_handler(serve)
for way in (alone, waiting, repeating) * 3:
    began = time.perf_counter()
    for _ in range(RUNS):
        way()
    print(f"{way.__name__}: {(time.perf_counter() - began) / RUNS / CALLS * 1e6:.0f} us a call")
