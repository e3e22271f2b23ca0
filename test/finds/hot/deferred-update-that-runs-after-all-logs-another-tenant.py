#!/usr/bin/python3
"""A deferred update that must run after all logs another session's user, if its trigger gets that from an IMMUTABLE function.

Breaks C5 and E1. Cause: runDeferredAt (deferral/flush.go) sends the statement by Tx.Exec, without the DISCARD PLANS that queueUnseen
gives a plan that Folds. CONTROL=1 leaves the table cold.
"""
from crowd import CONTROL, SELL, STOCK, cluster, connect, heat, run, verdict

with cluster("shared", nodes=1) as c:
    router = c.routers()[0]
    db = connect(router)
    db.execute(STOCK + """CREATE TABLE ledger (sale int, who int);
        CREATE FUNCTION app_user() RETURNS int LANGUAGE sql IMMUTABLE AS $$ SELECT current_setting('app.user_id', true)::int $$;
        CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO ledger VALUES (999 - NEW.qty, app_user()); RETURN NULL; END $$;
        CREATE TRIGGER log AFTER UPDATE ON stock FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION log()""")
    if not CONTROL:
        heat(router)
    for n in range(30):
        run(router, [f"SET app.user_id = {n}", "BEGIN", SELL, "SELECT count(*) FROM ledger", "COMMIT"])
    wrong = db.execute("SELECT * FROM ledger WHERE who <> sale ORDER BY sale").fetchall()
    verdict(not wrong, f"{len(wrong)} of 30 sales are logged under another session's user: {wrong[:4]}")
