#!/usr/bin/python3
"""A hot row's ledger trigger logs the first order's user for all orders of a batch, if it gets that from an IMMUTABLE function.

Each session has one value for its whole life, so one PostgreSQL is right. Breaks H15, C5 and E1.

Cause: a batch gives each member's settings by set_config on one connection (batch/fire.go), and ignores Plan.State.Folds. PL/pgSQL keeps the
expression's plan, with the first member's value folded in. CONTROL=1 labels the function STABLE.
"""
from crowd import CONTROL, SELL, STOCK, cluster, commit_together, connect, verdict

with cluster("shared", nodes=1) as c:
    router = c.routers()[0]
    db = connect(router)
    db.execute(STOCK + f"""CREATE TABLE ledger (who text);
        CREATE FUNCTION app_user() RETURNS text LANGUAGE sql {"STABLE" if CONTROL else "IMMUTABLE"} AS $$ SELECT current_setting('app.user_id') $$;
        CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE me text := app_user(); BEGIN INSERT INTO ledger VALUES (me); RETURN NULL; END $$;
        CREATE TRIGGER log AFTER UPDATE ON stock FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION log()""")
    users = ["ann", "bob", "cy"]
    commit_together(router, [[f"SET LOCAL app.user_id = '{user}'", SELL] for user in users])
    logged = [who for who, in db.execute("SELECT who FROM ledger ORDER BY who")]
    verdict(logged == users, f"{users} bought, and the ledger has {logged}")
