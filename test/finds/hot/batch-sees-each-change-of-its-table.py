#!/usr/bin/python3
"""A batch's connection keeps a table's digest in a plan. An order still fails if a direct client changes what its rehearsal rested on."""
from crowd import deferred, heat
from rig import answer, cluster, connect, verdict

TOUCH = "CREATE OR REPLACE FUNCTION {0}() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := %s; RETURN NEW; END';"
CHANGES = {
    "body": TOUCH % "NULL",
    "domain": "ALTER DOMAIN {0}_d SET DEFAULT 2",
    "fallback": "ALTER TABLE {0} ALTER at SET DEFAULT now()",
    "disabled": "ALTER TABLE {0} DISABLE TRIGGER t",
    "widened": "ALTER TABLE {0} ADD more int",
    "rewritten": "VACUUM FULL {0}",
}
with cluster("shared", nodes=1, routers=1) as c:
    db, direct, wrong = connect(c.routers()[0]), connect(c.primary("shared")["dsn"]), {}
    for name, change in CHANGES.items():
        db.execute((TOUCH % "now()" + """CREATE DOMAIN {0}_d AS int; CREATE TABLE {0} (id int PRIMARY KEY, qty int, at timestamptz, d {0}_d);
            INSERT INTO {0} VALUES (0, 1000); CREATE TRIGGER t BEFORE UPDATE ON {0} FOR EACH ROW EXECUTE FUNCTION {0}()""").format(name))
        heat(c.routers()[0], sell := f"UPDATE {name} SET qty = qty - 1 WHERE id = 0")
        before = deferred(c)
        db.execute("BEGIN"), db.execute(sell)
        assert deferred(c) > before, "nothing was deferred"
        direct.execute(change.format(name))
        if (got := answer(db, "COMMIT")) != "ERROR 40001":
            wrong[name] = got
    verdict(not wrong, f"orders that outlived a change: {wrong}")
