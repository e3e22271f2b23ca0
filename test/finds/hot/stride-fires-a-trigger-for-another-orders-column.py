#!/usr/bin/python3
"""A batch fires AFTER UPDATE OF a generated column for an update that does not concern it, so the ledger gets a line too many.

Breaks H15 and C5. Cause: firedBy (shape/stamp.go) takes such a trigger to fire for any update, so all kinds get the same Stride. StrideSQL then
names the columns of every kind in the batch, as in SET qty = t.qty, which fires it. CONTROL=1 leaves the sale out of the batch.
"""
from crowd import CONTROL, SELL, STOCK, cluster, commit_together, connect, verdict

with cluster("shared", nodes=1) as c:
    router = c.routers()[0]
    db = connect(router)
    db.execute(STOCK + """ALTER TABLE stock ADD reserved int DEFAULT 0, ADD views int DEFAULT 0, ADD available int GENERATED ALWAYS AS (qty - reserved) STORED;
        CREATE TABLE ledger (id int, available int);
        CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO ledger VALUES (NEW.id, NEW.available); RETURN NULL; END $$;
        CREATE TRIGGER log AFTER UPDATE OF available ON stock FOR EACH ROW EXECUTE FUNCTION log()""")
    view = ["UPDATE stock SET views = views + 1 WHERE id = 1"]
    if CONTROL:
        db.execute(SELL)
    commit_together(router, [view, view] + ([] if CONTROL else [[SELL]]))
    lines = db.execute("SELECT available FROM ledger WHERE id = 1").fetchall()
    verdict(len(lines) == 1, f"one sale and two views left these ledger lines: {lines}")
