#!/usr/bin/python3
"""A function that looks for the session's prepared statement, its cursor or its large objects finds them, or is refused where no
handler can take that for their lack. A function that looks for none of them is not refused."""
from pair import pair
from rig import answer, connect


def function(name: str, body: str, handles: str = "OTHERS", declare: str = "") -> str:
    return f"""CREATE FUNCTION {name}(given text DEFAULT '') RETURNS text LANGUAGE plpgsql AS $f$ DECLARE got text; {declare}
        BEGIN {body}; RETURN got; EXCEPTION WHEN {handles} THEN RETURN 'none'; END $f$;"""


HERE = "PERFORM FROM c_t; "
SCHEMA = "".join([
    "CREATE TABLE a_t (id int PRIMARY KEY, v text); INSERT INTO a_t VALUES (1, 'a'), (2, 'b'); CREATE TABLE c_t AS SELECT 'cur' AS name;",
    function("executes", "EXECUTE 'EXECUTE mine' INTO got"),
    function("computes", "EXECUTE format('EXECUTE %I', given) INTO got"),
    function("runs", "EXECUTE given INTO got"),
    function("drops", "EXECUTE $$DEALLOCATE mine$$"),
    function("lists", "SELECT name INTO got FROM pg_prepared_statements WHERE name = 'mine'"),
    function("own_statement", "EXECUTE 'PREPARE own AS SELECT 7'; EXECUTE 'EXECUTE own' INTO got; EXECUTE 'DEALLOCATE own'"),
    function("fetches", HERE + "FETCH c INTO got", declare="c refcursor := 'cur';"),
    function("fetches_by_text", HERE + "EXECUTE 'FETCH cur' INTO got"),
    function("moves", HERE + "EXECUTE 'MOVE cur'"),
    function("looks_up", "SELECT name INTO c FROM c_t; FETCH c INTO got", "invalid_cursor_name", "c refcursor;"),
    function("looks_up_too", "SELECT name INTO c FROM c_t; FETCH c INTO got", declare="c refcursor;"),
    function("fetches_there", "PERFORM FROM a_t; FETCH c INTO got", declare="c refcursor := 'cur';"),
    function("own_cursor", "OPEN c FOR SELECT name FROM c_t; FETCH c INTO got; CLOSE c", declare="c refcursor;"),
])
COUNT = "SELECT count(*) FROM pg_largeobject_metadata"

with pair(SCHEMA, s2="") as p:
    def alone(sql: str, first: str, may_refuse: bool = True) -> None:
        p.both(f"BEGIN; {first}")
        p.compare(sql, may_refuse)
        p.both("ROLLBACK")

    p.compare("SELECT executes(), computes('mine'), lists()", may_refuse=False)
    p.both("PREPARE mine AS SELECT 1")
    for call in ("executes()", "computes('mine')", "runs('EXECUTE mine')", "lists()"):
        p.compare(f"SELECT {call}")
    p.compare("SELECT own_statement(), runs('SELECT 2')", may_refuse=False)
    p.compare("SELECT drops()")
    cursor = "DECLARE cur CURSOR FOR SELECT v FROM a_t ORDER BY id"
    for name in ("fetches", "fetches_by_text", "moves", "looks_up", "looks_up_too"):
        alone(f"SELECT {name}()", cursor)
    alone("SELECT fetches_there()", cursor, may_refuse=False)
    alone("SELECT own_cursor()", cursor, may_refuse=False)
    alone("SELECT fetches()", "SELECT FROM a_t", may_refuse=False)
    p.both("SELECT lo_create(77777)")
    p.compare(f"SELECT id, ({COUNT}) FROM a_t ORDER BY 1", may_refuse=False)
    p.compare(f"UPDATE a_t SET v = ({COUNT}) RETURNING v")
    for body in (f"{COUNT} INTO NEW.v", f"EXECUTE '{COUNT}' INTO NEW.v"):
        p.both(f"""CREATE OR REPLACE FUNCTION counts() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NEW; END $$;
            CREATE OR REPLACE TRIGGER counts BEFORE INSERT ON a_t FOR EACH ROW EXECUTE FUNCTION counts()""")
        alone("INSERT INTO a_t VALUES (3) RETURNING v", "")
    p.both(f"CREATE VIEW objects AS {COUNT}; CREATE FUNCTION objects() RETURNS int8 RETURN ({COUNT})")
    there = connect(p.cluster.primary("s1")["dsn"])
    p.judge("DDL that names them reaches every store", [(True, True)], answer(there, "SELECT to_regclass('objects') IS NOT NULL, to_regproc('objects') IS NOT NULL"))
    p.finish()
