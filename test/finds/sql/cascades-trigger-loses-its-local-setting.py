#!/usr/bin/python3
"""What a cascade's trigger sets with set_config(..., true) is lost to the rest of its transaction, outside the child's store.

Breaks E1, P7 and T1. Cause: Executor.Cascade does not do for its trigger what FollowSessionState does after a client's statement.
CONTROL=1 deletes the child itself, which is right.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    db = connect(c.routers()[0])
    db.execute("""CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int REFERENCES orders ON DELETE CASCADE, amount int); CREATE TABLE refunds (amount text);
        INSERT INTO orders VALUES (1); INSERT INTO lines VALUES (1, 70);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.refund', OLD.amount::text, true); RETURN NULL; END $$;
        CREATE TRIGGER note AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION note()""")
    c.split("g", "lines", "s1")
    got = [answer(db, sql) for sql in ("BEGIN", f"DELETE FROM {'lines' if CONTROL else 'orders'}", "INSERT INTO refunds VALUES (current_setting('app.refund', true))", "COMMIT", "TABLE refunds")]
    verdict(got[-1] in ([("70",)], []), f"expected a refund of 70 or an error, got {got}")
