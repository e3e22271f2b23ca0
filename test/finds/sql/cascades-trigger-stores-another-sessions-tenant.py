#!/usr/bin/python3
"""A trigger that a cascade between stores fires logs another session's user, if it gets that from an IMMUTABLE function.

No sale or fault is needed, and each session has one value for its whole life. Breaks E1, P7 and T1.

Cause: for a plan that Folds, queueUnseen sends DISCARD PLANS when a connection changes sessions. Executor.Cascade does not, so the
child's pooled connection keeps the trigger's plan with an earlier session's value. CONTROL=1 moves nothing.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    router = c.routers()[0]
    db = connect(router)
    db.execute("""CREATE FUNCTION app_user() RETURNS int LANGUAGE sql IMMUTABLE AS $$ SELECT current_setting('app.user_id')::int $$;
        CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int REFERENCES orders ON DELETE CASCADE); CREATE TABLE audit (id int, who int);
        INSERT INTO orders SELECT generate_series(0, 39); INSERT INTO lines TABLE orders;
        CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (OLD.id, app_user()); RETURN NULL; END $$;
        CREATE TRIGGER log AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION log()""")
    if not CONTROL:
        c.split("g", "lines,audit", "s1")
    for n in range(40):
        with connect(router) as conn:
            conn.execute(f"SET app.user_id = {n}")
            conn.execute(f"DELETE FROM orders WHERE id = {n}")
    wrong = db.execute("SELECT * FROM audit WHERE who <> id ORDER BY id").fetchall()
    verdict(not wrong, f"{len(wrong)} of 40 deletes are logged under another session's user: {wrong[:4]}")
