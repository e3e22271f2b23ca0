#!/usr/bin/python3
"""A moved table's functions mean the same wherever they have the name of CURRENT_TIME or its like, and all see their transaction's time."""
import sys

sys.dont_write_bytecode = True
from pair import pair
from rig import answer

DECLARE = "DECLARE n int; t timestamptz; current_timestamp timestamptz; BEGIN "
BODIES = [DECLARE + body + "; END" for body in (
    'SELECT 1, CURRENT_TIMESTAMP INTO n, current_timestamp; RETURN "current_timestamp"',
    "SELECT INTO STRICT t, n CURRENT_TIMESTAMP, 1; RETURN t",
    'FOR current_timestamp IN SELECT CURRENT_TIMESTAMP LOOP RETURN "current_timestamp"; END LOOP',
    "RETURN CASE WHEN CASE WHEN true THEN CURRENT_TIMESTAMP = now() END THEN current_timestamp END",
    "RETURN (SELECT CASE WHEN true THEN execute ELSE execute END FROM (SELECT now() AS execute) s)",
    "EXECUTE CASE WHEN true THEN 'SELECT CURRENT_TIMESTAMP(6)' END INTO t; RETURN t",
    "RETURN (SELECT x FROM LOCALTIMESTAMP ( 6 ) x)",
    "DECLARE u current_timestamp%TYPE := CURRENT_TIMESTAMP; BEGIN RETURN u; END",
    "DECLARE u present := now(); BEGIN RETURN u; END",
)]
SCHEMA = """CREATE FUNCTION is_now(t timestamptz) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN t = now(); END';
CREATE DOMAIN present AS timestamptz CHECK (VALUE = CURRENT_TIMESTAMP); CREATE DOMAIN asked AS timestamptz CHECK (is_now(VALUE));
CREATE TABLE a_t (n int); CREATE TABLE b_t (n int); CREATE TABLE a_list (t present[]); CREATE TABLE a_asked (t asked);
""" + "".join(f"CREATE FUNCTION f{n}() RETURNS timestamptz LANGUAGE plpgsql AS $$ {body} $$;" for n, body in enumerate(BODIES))

with pair(SCHEMA) as p:
    calls = [f"SELECT count(*), f{n}() = now() FROM a_t" for n in range(len(BODIES))]
    for sql in (*calls, "INSERT INTO a_list VALUES (ARRAY[now()])", "INSERT INTO a_asked VALUES (now())", "SELECT count(*), now()::asked = now() FROM a_t"):
        p.both("BEGIN")
        p.both("SELECT now() FROM b_t")
        p.compare(sql, may_refuse=False)
        p.both("ROLLBACK")
    odd = "DECLARE current_date CURSOR FOR SELECT 7 FROM (SELECT count(*) FROM a_t) s; BEGIN OPEN current_date; FETCH FROM current_date INTO n; END"
    if answer(p.ours, f"CREATE FUNCTION odd(OUT n int) LANGUAGE plpgsql AS $$ {odd} $$") != "ERROR 0A000":
        p.judge("a cursor's name", [(7,)], answer(p.ours, "SELECT odd()"))
    p.finish()
