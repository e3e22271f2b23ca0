#!/usr/bin/python3
"""After ALTER ROLE ... SET timezone, a new session's batched trigger still runs in the old zone, so a ledger stores the wrong day.

The session itself shows the new zone. Breaks contract 2 (C5, H15): a trigger runs with its client's settings.

Cause: queueOrigin (deferral/firing.go) carries only what the session has set. The batch's connection logged in before the change and keeps
the old defaults. A rehearsal compares its connection's defaults with the session's (NoteDefaults), but a batch does not.
CONTROL=1 alters the role before the sale.
"""
import time

from crowd import CONTROL, SELL, STOCK, cluster, connect, heat, plain, run, verdict

SCHEMA = STOCK + """CREATE TABLE ledger (id serial PRIMARY KEY, sku int, day date);
    ALTER TABLE stock ADD ships timestamptz DEFAULT '2030-01-01 20:00+00';
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO ledger (sku, day) VALUES (NEW.id, NEW.ships); RETURN NEW; END $$;
    CREATE TRIGGER note AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION note()"""
ALTER = "ALTER ROLE app SET timezone = 'Asia/Tokyo'"


def play(dsn: str) -> list[str]:
    connect(dsn).execute(SCHEMA)
    if CONTROL:
        run(dsn, [ALTER])
    heat(dsn)
    if not CONTROL:
        run(dsn, [ALTER])
    for _ in range(8):
        time.sleep(1)
        assert run(dsn, ["SHOW timezone", "BEGIN", SELL, "COMMIT"]) == [[("Asia/Tokyo",)], "BEGIN", "UPDATE 1", "COMMIT"]
    return [day for day, in connect(dsn).execute("SELECT day::text FROM ledger WHERE sku = 1 ORDER BY id")]


with cluster("shared", nodes=1) as c, plain() as reference:
    expected, got = play(reference), play(c.routers()[0])
    verdict(got == expected, f"a second apart, the orders logged {got}; one PostgreSQL logs {set(expected)}")
