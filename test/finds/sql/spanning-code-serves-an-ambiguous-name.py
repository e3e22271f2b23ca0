#!/usr/bin/python3
"""A function that uses two stores had a variable with the name of a column, and ran where PostgreSQL gives 42702. CONTROL=1 moves nothing."""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE a_t (id int PRIMARY KEY); CREATE TABLE log (n int); INSERT INTO a_t VALUES (1);
    CREATE FUNCTION two(OUT one int, OUT new int) LANGUAGE sql IMMUTABLE AS 'SELECT 1, 2'"""

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    for name, statement in (
        ("id", "INSERT INTO a_t VALUES (2) ON CONFLICT (id) DO NOTHING"),
        ("cmin", "PERFORM cmin FROM a_t"),
        ("one", "PERFORM one FROM a_t, two()"),
        ("one", "WITH w AS (DELETE FROM a_t WHERE id = 9) INSERT INTO a_t SELECT one + 5 FROM two()"),
        ("one", "MERGE INTO a_t USING two() ON id = 9 WHEN NOT MATCHED THEN INSERT VALUES (one + 6)"),
        ("one", "MERGE INTO a_t USING two() ON id = 1 WHEN MATCHED THEN UPDATE SET id = one"),
        ("one", "MERGE INTO a_t USING two() ON id = 1 WHEN MATCHED AND one = 9 THEN DELETE"),
        ("column1", "PERFORM column1 FROM a_t, (VALUES (5)) v"),
        ("max", "PERFORM max FROM (SELECT max(id) FROM a_t) m"),
        ("v", "PERFORM v FROM (SELECT v FROM a_t) m"),
        ("v", "MERGE INTO a_t USING two() ON id = v WHEN MATCHED THEN UPDATE SET id = v WHEN NOT MATCHED THEN DO NOTHING"),
    ):
        for handler in ("", "EXCEPTION WHEN ambiguous_column THEN RETURN 2;"):
            p.both(f"""CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$ DECLARE {name} int := 1;
                BEGIN INSERT INTO log VALUES (1); {statement}; RETURN 1; {handler} END $$""")
            p.compare("SELECT f()", may_refuse=False)
            p.compare("SELECT f()", may_refuse=False)
    p.both("""CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log SELECT length(new::text) FROM two(); RETURN NULL; END $$;
        CREATE TRIGGER g AFTER INSERT ON a_t FOR EACH ROW EXECUTE FUNCTION g()""")
    p.compare("INSERT INTO a_t VALUES (20)", may_refuse=False)
    p.compare("SELECT (SELECT count(*) FROM a_t), (SELECT count(*) FROM log)", may_refuse=False)
    p.finish()
