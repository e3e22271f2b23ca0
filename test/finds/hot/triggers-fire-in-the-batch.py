#!/usr/bin/python3
"""A hot table's triggers fire at the commit only if no answer can depend on them. Errors come at the statement, but for the first that only the batch finds."""
from typing import Any

from crowd import deferred, heat, run
from rig import cluster, connect, plain, verdict

LOG = "INSERT INTO {0}_log (who) VALUES "
# The trigger's body, more of the schema, what comes before the update, and whether that is deferred.
CASES = {
    "logs": (LOG + "(concat_ws(' ', current_user, current_setting('app.who'), to_timestamp(0)))", "", "SET ROLE clerk; SET LOCAL app.who = 'Ann'; SET LOCAL timezone = 'Asia/Tokyo'", True),
    "unset": (LOG + "(coalesce(current_setting('app.who', true), 'nobody'))", "", "SET ROLE clerk", True),
    "by_path": ("INSERT INTO far_log (who) VALUES (current_schema())", "CREATE SCHEMA far CREATE TABLE far_log (who text)", "SET search_path = far, public", True),
    "calls": ("PERFORM {0}_f(NEW.qty)", "CREATE FUNCTION {0}_f(n int) RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN " + LOG + "(n); END $$; REVOKE ALL ON {0}_log FROM clerk",
              "SET ROLE clerk", False),
    "undefined": (LOG + "(current_setting('app.who'))", "", "", False),
    "denied": (LOG + "('')", "REVOKE INSERT ON {0}_log FROM clerk", "SET ROLE clerk", False),
    "undrawn": (LOG + "('')", "REVOKE ALL ON {0}_log_id_seq FROM clerk", "SET ROLE clerk", False),
    "checked": (LOG + "(NEW.id)", "ALTER TABLE {0}_log ADD CHECK (who <> '1')", "", False),
    "taken": (f"IF NEW.id = 1 THEN {LOG} ('a'), ('a'); END IF", "ALTER TABLE {0}_log ADD UNIQUE (who)", "", False),
    "child": ("INSERT INTO {0}_log (who, parent) VALUES ('', NEW.id)", "ALTER TABLE {0}_log ADD parent int REFERENCES {0} INITIALLY DEFERRED", "", True),
    "orphan": ("INSERT INTO {0}_log (who, parent) VALUES ('', NEW.qty)", "ALTER TABLE {0}_log ADD parent int REFERENCES {0}", "", False),
    "raises": ("IF NEW.id = 1 THEN RAISE 'no'; END IF", "", "", False),
    "skips": ("IF NEW.id = 1 THEN RETURN NULL; END IF", "", "", False),
    "whole": ("IF NEW.id = 1 THEN NEW := OLD; END IF", "", "", False),
    "tested": ("NEW.v := NEW.id", "ALTER TABLE {0} ADD CHECK (v = 0)", "", False),
    "rekeys": ("NEW.id := 0", "", "", False),
    "reads": ("NEW.v := (SELECT count(*) FROM {0}_log)", "", "", False),
    "timed": ("IF TG_OP = 'UPDATE' AND NEW IS DISTINCT FROM OLD THEN NEW.at := now(); END IF;" + LOG + "(session_user || to_char(to_timestamp(0), 'HH24'))", "", "", True),
    "notifies": ("NEW.v := length(pg_notify('a', '')::text)", "", "", False),
}
# These fail in a batch, and in their own transaction.
FAILING = {"divides": "", "alone": "DELETE FROM logs_log WHERE id < 0"}


def define(dsn: str, name: str, body: str, more: str) -> None:
    connect(dsn).execute(("""CREATE TABLE {0} (id int PRIMARY KEY, qty int NOT NULL, v int NOT NULL DEFAULT 0, at timestamptz); INSERT INTO {0} VALUES (0, 1000), (1, 1000);
        CREATE TABLE {0}_log (id serial PRIMARY KEY, who text NOT NULL); GRANT ALL ON {0}, {0}_log, {0}_log_id_seq TO clerk;
        CREATE FUNCTION {0}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.id = 0 THEN RETURN NEW; END IF; """ + body + """; RETURN NEW; END $$;
        CREATE TRIGGER t BEFORE UPDATE ON {0} FOR EACH ROW EXECUTE FUNCTION {0}();""" + more).format(name))


def sell(dsn: str, name: str, before: str = "") -> list[Any]:
    return run(dsn, [*sorted(filter(None, f"{before};BEGIN".split(";")), key=lambda sql: "LOCAL" in sql or "DELETE" in sql), f"UPDATE {name} SET qty = qty - 1 WHERE id = 1", "COMMIT", "RESET ROLE",
                     f"SELECT id, qty, v FROM {name} WHERE id = 1", f"SELECT who FROM {name}_log"])


with cluster("shared", nodes=1) as c, plain() as reference:
    router, other = c.routers()
    for dsn in (router, reference):
        connect(dsn).execute("CREATE ROLE clerk")
        for name in FAILING:
            define(dsn, name, "NEW.v := 1 / (NEW.id - 1)", "")
        for name, (body, more, _, _) in CASES.items():
            define(dsn, name, body, more)
    wrong = {}
    for name, (_, _, before, defers) in CASES.items():
        heat(router, f"UPDATE {name} SET qty = qty - 1 WHERE id = 0")
        earlier, got, expected = deferred(c), sell(router, name, before), sell(reference, name, before)
        if got != expected or defers != (deferred(c) > earlier):
            wrong[name] = (got, expected, deferred(c) - earlier)
    for name, before in FAILING.items():
        expected = sell(reference, name, before)
        for dsn, right in ((router, [*expected[:-5], "UPDATE 1", "ERROR 40001", *expected[-3:]]), (other, expected)):
            heat(dsn, f"UPDATE {name} SET qty = qty - 1 WHERE id = 0")
            if (got := sell(dsn, name, before)) != right:
                wrong[name] = got
    # These come last, since a user who has asked is no longer deferred. What only the batch knows is refused.
    for dsn, asks, right in ((router, ["SELECT currval('reads_log_id_seq')"], [(1,)]), (other, ["COMMIT", "SELECT lastval()"], "ERROR 0A000")):
        heat(dsn, "UPDATE unset SET qty = qty - 1 WHERE id = 0")
        if (got := run(dsn, ["BEGIN", "INSERT INTO reads_log (who) SELECT ''" if dsn == router else "SELECT nextval('reads_log_id_seq')",
                             "UPDATE unset SET qty = qty - 1 WHERE id = 1", *asks, "SELECT max(id) FROM unset_log"]))[-2] not in (right, got[-1]):
            wrong[asks[-1]] = got
    verdict(not wrong, f"differences from one PostgreSQL: {wrong}")
