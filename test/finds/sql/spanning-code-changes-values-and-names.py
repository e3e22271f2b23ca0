#!/usr/bin/python3
"""PL/pgSQL that a router runs across stores loses a collation, a length, a domain or a name, and so gives another answer than one PostgreSQL.

Promise: T1, and "Stored code that uses several stores" in docs/sql.md. What cannot be right is refused, and `check` says so beforehand.
Cause: values pass between a function's copy and its calls as text and a type's name, and a variable becomes a parameter.
"""
from pair import pair

SCHEMA = """
CREATE DOMAIN required AS text NOT NULL; CREATE DOMAIN positive AS int; CREATE DOMAIN short AS varchar(3); CREATE DOMAIN plain AS int;
CREATE TYPE place AS (city text COLLATE "und-x-icu");
CREATE TABLE log (n serial PRIMARY KEY, entry text); CREATE TABLE words (word text COLLATE "und-x-icu"); CREATE TABLE sizes (size plain);
CREATE TABLE a_t (id int PRIMARY KEY, q int); CREATE TABLE a_codes (id int PRIMARY KEY, code required); CREATE TABLE a_old (id positive PRIMARY KEY);
INSERT INTO a_t VALUES (1, 1), (2, 2); INSERT INTO a_old VALUES (-1); INSERT INTO sizes VALUES (1);
ALTER DOMAIN positive ADD CHECK (VALUE > 0) NOT VALID
"""
SPAN = "PERFORM FROM a_t; INSERT INTO log (entry) VALUES ('called');"
HANDLER = "EXCEPTION WHEN OTHERS THEN RETURN -1; END"
SERIES = "SELECT 1 / (100 - g) AS x FROM generate_series(1, 200) g WHERE EXISTS (SELECT FROM a_t)"

# Each has its parameters and result, its body and its arguments.
SERVED = [
    ("() RETURNS int", f"DECLARE x text := 'abc'; BEGIN {SPAN} RETURN x; {HANDLER}", ""),
    ("(k int) RETURNS a_t", f"BEGIN {SPAN} RETURN ROW(1 / k, 2); EXCEPTION WHEN OTHERS THEN RETURN ROW(3, 4); END", "0"),
    ("(x int) RETURNS int", f"DECLARE x int := 7; BEGIN {SPAN} RETURN (SELECT q FROM a_t WHERE id = f.x); {HANDLER}", "2"),
    ("(a int[]) RETURNS text", f"""DECLARE r record; k int := 3; BEGIN {SPAN}
        SELECT a[1], $1, k::text::int, CASE WHEN q > 5 THEN 1 ELSE k END INTO r FROM a_t; RETURN row_to_json(r); END""", "'{4}'"),
    ("() RETURNS text", f"DECLARE r record; BEGIN {SPAN} SELECT q::numeric(4, 1) AS n INTO r FROM a_t; r.n := 2.26; RETURN r; END", ""),
    ("(k int) RETURNS text", f"DECLARE r record; BEGIN {SPAN} SELECT k, count(*) INTO r FROM a_t GROUP BY k; RETURN r; END", "1"),
]
REFUSED = [
    ("() RETURNS bool", f"DECLARE x words.word%TYPE := 'a'; BEGIN {SPAN} RETURN (SELECT x < 'B' FROM a_t LIMIT 1); END", ""),
    ("(x words) RETURNS bool", f"BEGIN {SPAN} RETURN (SELECT x.word < 'B' FROM a_t LIMIT 1); END", "'(a)'"),
    ("() RETURNS bool", f"DECLARE x place := ROW('a'); BEGIN {SPAN} RETURN (SELECT x.city < 'B' FROM a_t LIMIT 1); END", ""),
    ("(x short) RETURNS text", f"BEGIN {SPAN} RETURN x; END", "'abcdef' || random()"),
    ("() RETURNS text", f"DECLARE r record; BEGIN {SPAN} SELECT * INTO r FROM sizes; RETURN pg_typeof(r.size); END", ""),
    ("() RETURNS text", f"DECLARE r record; BEGIN {SPAN} SELECT * INTO r FROM a_codes RIGHT JOIN sizes ON true; r.code := NULL; RETURN r; END", ""),
    ("() RETURNS int", f"<<l>> DECLARE b int := (SELECT max(q) FROM a_t); BEGIN {SPAN} RETURN l.b; {HANDLER}", ""),
    ("() RETURNS int", f"DECLARE sum int; k int; BEGIN {SPAN} SELECT q, sum(-q) INTO k FROM a_t GROUP BY q ORDER BY sum; RETURN k; END", ""),
    ("() RETURNS int", f"DECLARE r record; BEGIN {SPAN} FOR r IN {SERIES} LOOP RETURN r.x; END LOOP; END", ""),
    ("() RETURNS int", f"DECLARE r record; k int := 0; BEGIN {SPAN} FOR r IN {SERIES} LOOP k := k + 1; END LOOP; EXCEPTION WHEN OTHERS THEN RETURN k; END", ""),
]


def trigger(table: str, entry: str) -> str:
    return f"""CREATE FUNCTION note_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF true THEN INSERT INTO log (entry) VALUES ({entry}); END IF; RETURN NULL; END $$;
        CREATE TRIGGER note AFTER INSERT OR DELETE ON {table} FOR EACH ROW EXECUTE FUNCTION note_{table}()"""


with pair(SCHEMA, s2="") as p:
    for case in SERVED + REFUSED:
        head, body, arguments = case
        print(body, flush=True)
        p.both(f"DROP FUNCTION IF EXISTS f; CREATE FUNCTION f{head} LANGUAGE plpgsql AS $$ {body} $$")
        p.compare(f"SELECT f({arguments})", may_refuse=case in REFUSED)

    p.both(trigger("a_codes", "concat(OLD.code, NEW.code, row_to_json(NEW.*), ROW(OLD.*))"))
    p.compare("INSERT INTO a_codes VALUES (1, 'a')", may_refuse=False)
    p.compare("DELETE FROM a_codes", may_refuse=False)
    p.both(trigger("a_old", "OLD.id"))
    p.compare("DELETE FROM a_old")
    p.compare("SELECT entry FROM log ORDER BY n", may_refuse=False)

    p.both("CREATE TABLE later (id positive PRIMARY KEY); " + trigger("later", "OLD.id"))
    p.cluster("group", "create", "later", "--owner", "later", "--tables", "later")
    report = p.cluster("check", "later", "--to", "s1", check=False)
    p.judge("check blocks the move", True, report.returncode != 0 and "NOT VALID" in report.stdout)
    p.finish()
