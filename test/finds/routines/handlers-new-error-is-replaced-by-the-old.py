#!/usr/bin/python3
# Expected to fail.
"""In code that spans stores, a handler raises the caught error's code and message again, with a detail and a hint of its own. The client gets the
caught error instead: it lacks the new fields, and has the old detail, with the row that the handler kept from it. CONTROL=1 moves nothing.

Breaks T1 and W2. Cause: run.own in internal/cross/routine/run.go takes any error with the last caught one's code and message for a bare RAISE.
"""
import psycopg
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_cards (number text PRIMARY KEY); CREATE TABLE log (entry text); INSERT INTO a_cards VALUES ('4111');
CREATE FUNCTION add_card(given text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO log VALUES ('card');
    INSERT INTO a_cards VALUES (given);
EXCEPTION WHEN OTHERS THEN
    RAISE EXCEPTION '%', SQLERRM USING ERRCODE = SQLSTATE, DETAIL = '{"step": "add_card"}', HINT = 'Use another card.';
END $$
"""


def error(conn: psycopg.Connection) -> object:
    try:
        return conn.execute("SELECT add_card('4111')").fetchall()
    except psycopg.Error as e:
        return e.sqlstate, e.diag.message_detail, e.diag.message_hint, e.diag.constraint_name


with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    p.judge("the error's fields", error(p.theirs), error(p.ours))
    p.finish()
