#!/usr/bin/python3
"""A report calls a function of the application's that returns pg_column_size of its argument. In a join across stores it gives 100,004 bytes for 1,156.

Breaks the rule of one PostgreSQL's answer.
CONTROL=1 has the function call octet_length."""
from pair import pair
from rig import CONTROL

SIZE = "octet_length" if CONTROL else "pg_column_size"
with pair("".join(f"CREATE TABLE {t} (id int PRIMARY KEY, body text); INSERT INTO {t} VALUES (1, repeat('x', 100000));" for t in ("t", "a_t"))
          + f"""CREATE FUNCTION in_sql(v text) RETURNS int LANGUAGE sql STABLE AS 'SELECT {SIZE}(v)';
              CREATE FUNCTION in_plpgsql(v text) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN {SIZE}(v); END'""", s2="") as p:
    for function in "in_sql", "in_plpgsql":
        p.compare(f"SELECT {function}(t.body), {function}(a_t.body) FROM t JOIN a_t USING (id)")
    p.both(f"""CREATE FUNCTION nested(v text) RETURNS int LANGUAGE sql STABLE RETURN in_sql(v); CREATE OPERATOR @# (RIGHTARG = text, FUNCTION = in_sql);
        CREATE FUNCTION of_row(r anyelement) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN {SIZE}(r.body); END'""")
    for call in "nested({}.body)", "@# {}.body", "of_row({})", "{}.of_row":
        p.compare(f"SELECT {call.format('t')}, {call.format('a_t')} FROM t JOIN a_t USING (id)")
    p.compare("SELECT in_sql('constant'), length(a_t.body) FROM t JOIN a_t USING (id)", may_refuse=False)
    p.compare("SELECT in_sql(body) FROM a_t", may_refuse=False)
    p.finish()
