#!/usr/bin/python3
"""A cascade's triggers store other values than on one PostgreSQL, with no 0A000. Breaks P7, Q12 and T1.

1. The cascades of a function's two deletes run as one at the statement's end, so the child's statement trigger fires once.
2. A trigger that looks for the session's temporary table takes it for missing. Executor.Cascade does not refuse that, as a client's statement would be.
CONTROL=1 moves nothing.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    db = connect(c.routers()[0])
    for n, (value, how) in enumerate((("count(*) FROM gone", "REFERENCING OLD TABLE gone"), ("to_regclass('pg_temp.context') IS NOT NULL", "FOR EACH ROW"))):
        db.execute(f"""CREATE TABLE orders{n} (id int PRIMARY KEY); CREATE TABLE lines{n} (id int REFERENCES orders{n} ON DELETE CASCADE); CREATE TABLE audit{n} (note text);
            INSERT INTO orders{n} VALUES (1), (2); INSERT INTO lines{n} TABLE orders{n};
            CREATE FUNCTION log{n}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit{n} SELECT {value}; RETURN NULL; END $$;
            CREATE TRIGGER log AFTER DELETE ON lines{n} {how} EXECUTE FUNCTION log{n}()""")
    if not CONTROL:
        c.split("g", "lines0,audit0,lines1,audit1", "s1")
    wrong = []
    for n, (statements, expected) in enumerate(((["DO $$ BEGIN DELETE FROM orders0 WHERE id = 1; DELETE FROM orders0 WHERE id = 2; END $$"], [("1",), ("1",)]),
                                                (["CREATE TEMP TABLE context ()", "DELETE FROM orders1 WHERE id = 1"], [("true",)]))):
        if "ERROR 0A000" not in [answer(db, sql) for sql in statements] and (got := answer(db, f"TABLE audit{n}")) != expected:
            wrong.append(f"case {n + 1}: expected {expected}, got {got}")
    verdict(not wrong, f"{len(wrong)} of 2 cases differ: {wrong}")
