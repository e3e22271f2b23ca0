#!/usr/bin/python3
"""A cascade that a function starts runs without that function's settings, so the child's trigger stores wrong values or writes another schema's table.

No sale or fault is needed. Breaks P7, Q12 (0A000 where a function could tell the difference) and T1.

Cause: the router cascades only once the client's statement has ended. It carries the remover's role, but not the settings in force at the delete: a SET
clause, or a set_config that the function takes back. CONTROL=1 moves nothing.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    db = connect(c.routers()[0])
    db.execute("""CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int REFERENCES orders ON DELETE CASCADE);
        INSERT INTO orders VALUES (1), (2), (3); INSERT INTO lines TABLE orders;
        CREATE TABLE audit (id int, reason text); CREATE SCHEMA archive; CREATE TABLE archive.audit (LIKE audit);
        CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (OLD.id, current_setting('app.reason', true)); RETURN NULL; END $$;
        CREATE TRIGGER log AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION log();
        CREATE FUNCTION by_call() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            PERFORM set_config('app.reason', 'erasure', true); DELETE FROM orders WHERE id = 1; PERFORM set_config('app.reason', '', true); END $$;
        CREATE FUNCTION by_clause() RETURNS void LANGUAGE sql SET app.reason = 'erasure' AS 'DELETE FROM orders WHERE id = 2';
        CREATE FUNCTION by_path() RETURNS void LANGUAGE sql SET search_path = archive, public AS 'DELETE FROM orders WHERE id = 3'""")
    if not CONTROL:
        c.split("g", "lines,audit,archive.audit", "s1")
    wrong = []
    for function, look, expected in (("by_call", "SELECT reason FROM audit WHERE id = 1", [("erasure",)]), ("by_clause", "SELECT reason FROM audit WHERE id = 2", [("erasure",)]),
                                     ("by_path", "SELECT 'archive' FROM archive.audit UNION ALL SELECT 'public' FROM audit WHERE id = 3", [("archive",)])):
        if answer(db, f"SELECT {function}()") != "ERROR 0A000" and (got := answer(db, look)) != expected:
            wrong.append(f"{function}: expected {expected}, got {got}")
    verdict(not wrong, f"{len(wrong)} of 3 cases differ: {wrong}")
