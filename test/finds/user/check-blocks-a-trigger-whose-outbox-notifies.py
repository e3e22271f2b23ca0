#!/usr/bin/python3
# Expected to fail.
"""`cleave check` blocks the flip of a table whose AFTER trigger writes an outbox that stays behind and sends NOTIFY. It says that two
stores could not prepare. Only the outbox's store notifies, and the same transactions commit after `flip --force`. Its advice, to keep
NOTIFY to one store, is already followed, so no flip is possible without --force. Breaks W7 and K2.

Cause: internal/move/traffic/recorder.go marks every table that a notifying statement reaches as Notifying, also the one that it only
names, and judgeTransaction in internal/move/check/traffic.go takes each of their stores for one that cannot prepare. A router runs
such a trigger a statement at a time, so only the outbox's store notifies.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import json

from rig import CONTROL, answer, cluster, connect, verdict

WAKE = "" if CONTROL else "PERFORM pg_notify('mail', NEW.topic);"


def sell(conn):
    return [answer(conn, sql) for sql in ("BEGIN", "INSERT INTO sales (cents) VALUES (5)", "COMMIT")]


with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute(f"""
        CREATE TABLE sales (id serial PRIMARY KEY, cents int);
        CREATE TABLE outbox (id serial PRIMARY KEY, topic text);
        CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {WAKE} RETURN NULL; END $$;
        CREATE TRIGGER wake AFTER INSERT ON outbox FOR EACH ROW EXECUTE FUNCTION wake();
        CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO outbox (topic) VALUES ('sale'); RETURN NULL; END $$;
        CREATE TRIGGER announce AFTER INSERT ON sales FOR EACH ROW EXECUTE FUNCTION announce()""")
    c("group", "create", "g", "--owner", "g", "--tables", "sales")
    deadline, seen = time.monotonic() + 60, []
    while not seen and time.monotonic() < deadline:
        for _ in range(10):
            sell(conn)
        findings = json.loads(c("check", "g", "--to", "s1", "--json", check=False).stdout)["findings"]
        seen = [f for f in findings if f["kind"] == "transaction"]
    blocking = [f["detail"] for f in findings if "block" in f["verdict"]]
    c("move", "g", "--to", "s1")
    flip = c("flip", "g", check=False)
    if flip.returncode:
        c("flip", "g", "--force")
    afterwards = sell(conn)
    works = afterwards == ["BEGIN", "INSERT 0 1", "COMMIT"]
    verdict(works != bool(blocking or flip.returncode),
            f"expected a blocker only if the transaction fails after the flip, got {blocking}, exit {flip.returncode} from flip, and then {afterwards}")
